# A failover dropped a stopped guest from status

**Found by** a model-run test of the command line and the API. A source's agent died during a pause. Under the next
leader the guest was `waiting`, and its alert cleared.

**Cause.** Only the source's last report to that leader said that the guest was stopped.

**Fix.** An abort logs when it found its guest stopped or told to stop, and status lists the guest until its source says
otherwise. That also covers a source that dies before it reports the stop. If the leader is lost too before any abort is
logged, or a command aborts the attempt, the next leader cannot know. It then lists the VM as on a silent host, and no
longer says that it runs on.

**Test.** `TrueStatusTest.aGuestThatADeadSourceLeftStoppedIsStillListedByTheNextLeader`.

**Cost.** Two fields in format 3. A guest whose order to stop was lost with its agent is listed as stopped though it
runs.
