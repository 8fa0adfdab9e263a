# An upload that ended abruptly deadlocked the destination's libvirt

**Fixed. Found by** `LibvirtShutOffIT`, whose destination stopped answering after one abort, and for every later test.

**Cause.** A shut-off guest's files reach libvirt's folders by a volume upload. If the client hangs up while a packet of it is queued, libvirt 11.3 cannot release that packet, and closes the client.
It does so under the client's lock, which the closing takes again. The stack of a hung daemon shows that: its event loop waits in `virLockGuardLock`, under `virNetServerClientClose`, under the stream's callback.

**How often.**

| how the upload ended | hangs before | after |
| --- | --- | --- |
| The agent sent the stream's abort, and disconnected at once. | after 5 to 15 rounds, in each of six runs | none in four runs of over 200 rounds |
| The destination's agent was killed in a real move. | 0 of 30 | not run |
| A JVM that only uploads, at full speed, was killed. | 0 of 30 | 0 of 30 |
| The same, while libvirt was stopped for the moment of that death, as on a busy host. | **9 of 30** | 0 of 30 |

The likely reason why a kill alone is harmless is that the kernel frees a JVM's memory before it closes its sockets, and libvirt empties its queue meanwhile.

**Fix.** After an abort the agent waits for libvirt to confirm it. Each upload also has a connection of its own, which a shell keeps open for 2 s if the agent dies or gives up waiting.
A longer time would let the old packets land on the file of a later attempt.

**Tests.** `VolumeUploadTest` kills an uploading process. `LibvirtShutOffIT.aTpmThatWasOverwrittenWithItsOldTimeAndSizeEndsTheAttempt` aborts 30 times.

**What is left.** libvirt can still hang if it stands still for over 2 s just as the agent dies, or if the shell is killed with the agent. Restarting the daemon mends that, and guests run on meanwhile.
