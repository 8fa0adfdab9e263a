# A guest that rebooted near the end of its copy was still killed

**Found by** a model-run test of [the earlier fix](libvirt-reboot-in-copy-kills-guest.md), with a busy Linux guest and a copy that
could be throttled. The attempt failed at once, but libvirt kept its job, and killed the guest 30 s later.

**Cause.** QEMU goes to the switchover as soon as a guest stops and little is left, and a throttled copy always counts as near.
There libvirt's Perform waits until the domain is no longer running. It hides the stop of a reboot, so that never happens, and
it looks at no cancellation meanwhile.

**Fix.** Once a copy is given up, `StalledReboot` cancels a migration that stands at that point. If QEMU then says `shutdown`, libvirt
says running, and Perform has not ended within 3 s, it destroys that QEMU and starts another from the live definition. The system has shut down, so
nothing is lost, and no destination was given the end of the stream. The new QEMU starts paused. If the agent was held up for
35 s in between, it goes no further, since the guest may have been booted elsewhere.

| weighed, from libvirt's source | why not |
| --- | --- |
| `virsh suspend`, or `domjobabort` | Neither changes the state that Perform waits for. |
| end the job with a Confirm | Perform's thread stays, and wakes at the next pause, with no job or in another move's. |
| keep QEMU from the switchover | It goes there whenever nothing is left to send. |

**Test.** `LibvirtDriverIT.aGuestThatRebootsNearTheEndOfItsCopyRunsAgain`, for a stored and a transient domain.

**Cost.** The reboot takes about 4 s longer, and libvirt's clients see a stop and a start.

**With the agent dead or frozen,** libvirt still killed the guest. The stream's keeper now stands in: at the agent's death, and after each 5 s without its
beat. It gives a frozen agent's copy up only if the guest waits to reboot. The tests are `...RunsAgainThoughItsAgentDies` and `...ThoughItsAgentIsFrozen`.

**Open** if the keeper dies with its agent: libvirt then powered the guest off after 30 s. Its system had shut down, so no data is lost. With no process left, nothing can act. A next agent could,
but it cannot yet tell whether the keeper is restarting the guest at that moment, so that was not built. `andThoughItsKeeperDiesToo` is expected to fail.
