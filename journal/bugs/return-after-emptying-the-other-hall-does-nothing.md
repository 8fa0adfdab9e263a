# After both halls were emptied in turn, `return` did nothing

**Found by** a model-run test of the core: `evacuate` a to b, `return`, `evacuate` b to a, `return`. The last was acknowledged, and no VM of b went home. The second night had no record of its own either.

**Cause.** The first return had swapped the halls, so the second `evacuate` had the same halls and went on within it. The last `return` then passed for a repeat.

**Fix.** An `evacuate` with files that adds VMs to a return that is over begins another evacuation. One that comes earlier still goes on within it. Once that has taken a further VM out, the next `return` is no repeat, and sends those VMs back. That fix had two faults: [one](second-return-sends-the-other-halls-vms-away.md), [two](evacuate-after-a-return-swaps-the-counters.md).

**A failing run.** The first version began another evacuation although an absent VM's request stood outside the new scope. Seed 693 of `ObedienceTest` lost that request.

**Tests.** `NextEvacuationTest.aHallThatIsEmptiedAfterAReturnHasAReturnOfItsOwn`. `butAnEvacuateThat…` guards the repeat, and passed before too.

**Cost.** A night that goes on within a return shares its record and its deadline.
