# The first use marks left three ways to a wrong "safe"

**Found by** a model-run test of [the use marks](../use-marks.md) on real libvirt, in the hour after they were added.

| how it showed | cause | fix |
| --- | --- | --- |
| With no leader up, a VM was shut off, copied to a second host, and run there. The old definition then moved, and the new one later passed for its leftover. | A definition with no logged mark never counted as started. | One that is new to the log and has a start counts as having run beside its VM, unless that VM is seen to run. |
| A left VM ran while its agent was down, and the agent came back listing no mark. Its rack was safe. | The record of the listing carried the logged mark along, which was then compared with itself. | The record has only the listed marks. The ledger keeps the others after it has compared them. |
| With no leader up, a VM was shut off and its leftover's disk was written by hand. The leftover's host listed first, and its rack was safe. | The new leader's row still said that the VM ran, so the new mark was logged as a leftover's. | `NewRivals` also holds back a changed definition. A definition that is only named, by an agent that describes others, is no leftover. |

The same test found that the definition which had run never moved, even once the stale one was undefined as advised. The VM's row went on speaking against it. Now only a definition that still exists does.

**Cost.** If a shut-off VM is defined anew, with a disk of its own, on a host whose log still has an earlier start of it, both definitions stay until one is removed.

**Tests.** `StayingDefinitionsTest.aVmDoesNotMoveFromItsOldDefinition…`, `aLoggedMarkDoesNotVouch…` and `aLeftoverThatWasWritten…`.
