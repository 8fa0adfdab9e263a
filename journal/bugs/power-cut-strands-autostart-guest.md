# A guest whose host boots in its switchover is not autostarted (open)

**Found by** a model-run test of the libvirt driver. Both hosts lost power just after the commit. The log had the guest as gone on the
destination, whose agent deleted its definition. The source kept the only one, with autostart off, and status gave no advice.

**Cause.** Autostart is off at both ends from the stop until the outcome is settled, so that no boot runs the guest twice.

**Mended.** Status names the host that has the definition, and gives the command that starts the guest. Once it runs there the log follows
it, and autostart returns. `VmRowsTest.aGuestThatNoBootWillStartIsToldWhereItsDefinitionIs` shows the advice. It is given only while
that host's agent lists its guests.

**Still open.** Nothing starts the guest unasked, here or when only the host that keeps it boots. Agents once did, on the leader's word.
That [ran a guest twice](blind-host-counts-as-empty.md) and [started one in a safe rack](agent-starts-guest-in-safe-rack.md), and was
removed. 4c99291 started this guest at its source, and could still run a guest twice. A sound start needs a lock that a start by hand takes too.

**Test.** `LibvirtDriverIT.anAutostartGuestRunsAgainAfterBothHostsLosePowerInItsSwitchover`, expected to fail.

**Considered again, and not built.** A bar on both ends would be such a lock for those two hosts. But an owner who sees the guest down may boot it on a third host, or switch its rack off, and the bar says nothing of either.
Those are the two faults for which the start was removed.
