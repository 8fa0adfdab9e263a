# A `virsh reboot` that outlasts the move becomes a power-off

**Found by** a model-run test whose guest ended its shutdown only after the switchover.

**Seen.** The guest stayed shut off at its destination.

**Cause,** by reading. libvirt reboots a guest by asking it to shut down, and keeps the pending reboot in the source's daemon
alone. `virsh migrate` was not tried.

**Fix.** A guest whose power button has been pressed is not moved until it has shut down or been reset, or for 15 minutes.

| option | what it showed |
| --- | --- |
| read `<fakereboot/>` in the daemon's status file | It is there on 11.3. But only the daemon's user may read that file, and the packaged agent is not root. |
| **hear QEMU's `POWERDOWN` through libvirt** | It needs no privilege, but cannot tell a reboot from a shutdown, so the reboot cannot be carried along. Alone, it missed a reboot that was given while the agents started. |
| **both: the file once, on attaching** | It finds that one too, where the agent may read the file. |

That left two ways, which are now closed.

- An agent that was not root missed a reboot that was asked for while it was down. The packaged unit gives it
  `CAP_DAC_READ_SEARCH`. That is no new power, since a member of libvirt's group can have any file read. An agent that
  cannot read the file logs that for each guest.
- A shutdown of over 15 minutes ended at the destination. The status file is now read again when that time is up, and a guest
  that is still to reboot stays, listed with the reason. Only a plain shutdown is given up on, which means the same on any host.

**Test.** `LibvirtDriverIT.aGuestThatWasAskedToRebootMovesOnlyOnceItHas`.
