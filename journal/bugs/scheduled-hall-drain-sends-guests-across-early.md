# To schedule a hall's drain sends another drain's guests to the other hall at once

**Found by** a model-run test of b41f9d86 on real processes. Class names are those of that release.

**Fault.** A rolling drain is patching hall A, and keeps its guests in that hall. An operator runs `waves drain --hall hall-a --to hall-b --start +10h`.
From then on the rolling drain sends its guests to hall B. Seconds later all three guests run there, 10 hours before the start, and `waves drains` shows "scheduled; 3 moved".
Neither command's answer warns of it. It showed in 2 of 2 runs. Without the scheduled drain, every guest stays in hall A.

**Promise.** With `--start`, "nothing moves until that time". A drain without `--to` sends its guests to "the rest of their hall". `drain --hall` empties a hall "as `evacuate` does",
and a drain that was open when an evacuation was scheduled "keeps its guests in the hall until the evacuation starts".

**Cause.** `HostDrains.halls` takes the targets of any drain for which `isEmptyingAHall` holds, though that drain awaits its start. The evacuation has `EvacuationScopes.openUntilStart` for this case, and a drain has nothing like it.

**Fix.** A hall's drain lends other drains its targets only from its start. Its hosts take no guests before that, as the manual says, so a drain within that hall waits, and the answer to the command names it.

**Tests.** `RequestOutcomesTest.aScheduledDrainOfAHallSendsNoOtherDrainsGuestAcrossBeforeItsStart`.
