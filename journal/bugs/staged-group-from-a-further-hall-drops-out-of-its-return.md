# A staged group from a further hall dropped out of its return's report

**Found by** a model-run test of the ledger's fixes.

**How it showed.** All five VMs came home, but status said "2 of 2". Each member but the first was called staying, with no pause and no bytes.

**Cause.** Once the group was split, the request to rejoin ranked first, so the other members moved as if for a drain. It was a gap in [the fix for returns from a further hall](return-from-a-further-hall-is-outside-its-evacuation.md), before which the whole group was outside the return.

**Fix.** They keep the return's goal while the group goes that way.

**Test.** `RankedRequestsTest.aGroupThatItHasSplitGoesOnThroughItsEnd` checks whose the second member's move is, and not the report.

**Cost.** None is known.
