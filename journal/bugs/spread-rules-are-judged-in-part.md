# Spread rules were judged from one side, and rivals moved only one step

**Found by** reading the code.

**Causes.** `Constraint.Spread` read only the arriving VM's `spread_by`. Files must agree within a group, but a VM that
later files leave out keeps its old rule, so a mate could enter its rack. And a VM was blocked for want of a rack if its
rival could make way only by displacing a third.

**Fix.** Either VM's `spread_by` now counts. `Repacker` follows a chain of rivals, asking each once.

**Tests.** `PlanAndNightTest.aVmKeepsOutOfTheRackOfAMateThatIsSpreadByRack` and
`HostChoiceTest.rivalsMakeWayForEachOtherAlongAChain`.

**Cost.** Log format 3 admits by the new rule. Earlier formats replay by the old one.
