# A trunk that only some hosts lack is not noticed

**Partly fixed** (see the end). Found by a reading of [the checks after a move](../canaries.md).

**How it shows.** One guest of a network passes its check on one host, and all its silent guests then move, also to hosts that lack the trunk. Without `--verify` nothing is checked at all.

**Why it stays.** A guest that answers no probe looks the same with its network and without it.

| weighed, and not built | why not |
| --- | --- |
| a pass on each host, and not each hall | It allows two silent guests for each host, which is hardly a bound. With none allowed, a network with fewer answering guests than hosts could not move. |
| refuse to evacuate without `--verify` | A host that has no route to its tenants would need a waiver, and be as blind. |
| probe the trunk itself | An agent would need an address, or raw frames, on each tenant's VLAN. |

**Test.** `CanariesTest.aTrunkThatOnlySomeHostsHaveCutsOffThree`, which is expected to fail.

**Tried: no pass speaks for a silent guest.** That test then passed, but `oneGuestThatPassesFreesTheSilentOnesOfItsNetwork` failed: on a sound network the silent
guests stayed until an operator accepted them. The two halls give the schedulers the same reports, so any rule that empties the one cuts guests off in the other.

**Fixed for Linux bridges, and said elsewhere.** The claim that a silent guest looks the same with and without its network was wrong: its QEMU announces it, and the source's
bridge hears that or not. [Every guest is now checked by default](../canaries.md#a-check-that-needs-no-set-up), and one that nothing proves is named as unchecked.
What is left: without `--verify announcement`, or on another kind of switch, silent guests are named but not bounded host by host. The expected failure shows that case.
