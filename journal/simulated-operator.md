# The simulated operator

The seeded operator had been narrowed, partly after failures. It no longer rebooted a VM with limits, an exclusion or a
group. It let no guest die before an agent had seen it. And it read no status of a VM that any files had got wrong, or that had ever died.

All three are back. A status read now goes unjudged only if it names the very host that wrong files gave, or the last host
of a guest whose reboot nobody has seen, and only until 30 s after the files are put right. A guest that lived and died unseen keeps
its last known host for good. In seeds 1 to 1,000 that leaves 11,296 of 824,225 reads unjudged.

| found | cause | change |
| --- | --- | --- |
| A VM ran again without its limits. | It left the ledger with its host. | A gone VM outlasts its host if anything sets it apart. |
| A gone VM was shown on a host that it had left. | Its record was rebuilt from an old attempt. | The same. |
| The dispatcher threw, 1 seed in 1,000. | Files dropped the host that a split group came from. | It is no way back. |
| A request was lost, 1 seed in 10,000. | Files put a running VM in the other hall, and later files put it back with no request. | A hypervisor's listing outranks files, and a VM that is corrected into the hall is asked for. |
| A group waited "for its turn" for ever. | A tenant booted a member in the other hall. The group turned back, and that member could not. | A member that was never moved does not turn back, and a stuck member blocks its mates. |

The first fix for lost limits had been to refuse such files, and only for exclusions. That made the operator undo what they wanted kept.
Letting files outrank the agents had seemed harmless, since the next listing corrects them.

Two failures were the audit's. It excused a lost request only for a guest that was dead at the end of the night, and now does
so only while the guest is dead. And it did not know that a tenant's boot can split a group, which it now treats like a group that began split.

## Regrouping, and the last narrowings

The operator now regroups one to three VMs at a time, in any state of their moves. Tenants shut a guest down in mid-move, and boot one on any host
that has power, whatever files have dropped. A dead agent's lanes are reset at its death, as `SO_LINGER` 0 has the kernel do, and no longer at a time
chosen to suit a check. That was not tried on real sockets behind a cut.

Still narrow: the operator waits for every answer before it regroups, files drop a VM with rules only once an agent has listed it, and about 1% of
status reads go unjudged as hearsay. The simulator has no watchdog, so a frozen source keeps its throttle there.

## The pinned seeds

`SimulationTest` pinned 36 seeds that once failed. Every change to the draws gave them other runs, so it now runs the first 76.

| seeds | failure | scripted as |
| --- | --- | --- |
| 219, 458 | a group waited for a failed member | `SimulationTest.aGroupWhoseMemberFailsInMidCopyTakesItInAgain` |
| 104, 240, 337, 411, 413, 487, 547 | held members filled a port | `SimulationTest.membersThatAreHeldOnOnePortLeaveRoomForTheLast` |
| 3831, 3979 | a leader's clock leapt | `SimulationTest.aLeaderWhoseClockLeapsStillWaitsForTheLeasesOfSilentAgents` |
| those of the table above | files and gone VMs | `RepairsTest`, and the tests that came with each fix |
| 284, 1041, 1964, 2096, 2921, 5286, 7151 | a link's return, turning back late, a full destination, a dead agent's bytes | dropped; `RoomNightsTest`, `StagedGroupsTest` and `PitfallsTest` have like cases |

The first two were written from the old descriptions. The code that failed has been rewritten since, so they were never seen to fail.
