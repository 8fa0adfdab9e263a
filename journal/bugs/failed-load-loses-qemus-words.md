# A destination that could not load a guest now and then did not say why

**Found by** CI, where `LibvirtDriverIT.aDestinationThatCannotLoadTheStreamGivesQemusWords` once got `migration successfully aborted`.

**Cause.** libvirt 11 keeps a QEMU alive after a failed load, and QEMU then prints no cause. A cancelled Finish asks it for one only if libvirt has already handled
its `MIGRATION` event. The agent learns of the failure on the stream's socket, so its Finish could overtake that event.

The bare driver had the same mistake. It read QEMU's log on that event, and QEMU prints the cause later, as it exits.

**Fix.** Once QEMU has given the stream up, the agent sends an ordinary, paused Finish. That asks QEMU something first, so the event is in by then, and it fails
with the cause and kills the copy. The bare driver waits for QEMU's end, for at most 5 s.

| weighed | why not |
| --- | --- |
| wait for libvirt to pass the event on | It does so before it handles it, so the race is only narrower. |
| ask QEMU | libvirt lets no client do so during the job. |
| end the job, ask, and destroy | A destroy with no job takes shared files from the source. |

**Tests.** `soDoesOneWhoseDaemonHasYetToHearOfIt` freezes the daemon, so that it gets both messages together. Four JVMs ran side by side on three cores.

| test | failed before | failed after |
| --- | ---: | ---: |
| libvirt, as in CI | 0 of 80 | 0 of 32 |
| libvirt, with the frozen daemon | 11 of 88 | 0 of 152 |
| `QemuDriverIT`, the same name as in CI | 1 of 32 | 0 of 32 |

**Cost.** By libvirt's source, such a Finish associates an 802.1Qb port profile before it fails, as in any migration of libvirt's own whose load fails. No such switch was tried.

## The same kind of race elsewhere

The other assertions of the drivers' tests were read for an answer that may overtake its cause, and all of them were run beside each other on three cores.
`aThrottledCopyThatStandsStillIsEndedBeforeItFreezesTheGuest` then failed once, with "the watchdog of a throttled copy ended". Three clocks time that stall: the watchdog's poll,
its relay with the kernel's timer, and the agent's. Only the first and the last named it, and the agent's starts late on a busy machine. The agent now also names it
when a watchdog ends in any way after 3.5 s without a read. `QemuHazardsIT.aWatchdogThatDiesOfAStallIsNotTakenForItsCause` shows it.
With both fixes, `LibvirtDriverIT` passed 4 whole runs and `QemuDriverIT` 3, of which 2 each were at a low priority beside a full CI.
