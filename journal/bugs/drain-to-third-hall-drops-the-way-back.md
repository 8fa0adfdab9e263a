# A drain to a third hall dropped the way back

Found by a model-run test of drains. The guest stayed there after `move --back` or `return`, and nothing said so.

**Cause.** The evacuation's requests rest in a hall that is none of its own, and a drain outranked even a later move back.

**Fix.** A later move back goes first. An earlier one, or a return, is taken over by `MovesBack`, which works between any halls.

**Test.** `MovesBackTest.aDrainToAThirdHallDropsNoWayBack` and `MovesBackTest.aReturnFetchesWhatADrainTookToAThirdHall`.
