# A VM that a return was to fetch from a further hall lost its request

**Found by** a model-run test of the ledger's fixes.

**How it showed.** After an `evacuate` of some other host it stayed for good, and its old hall's racks stayed reserved. A `move` of it was acknowledged, and it then neither moved nor returned.

**Cause.** It had a goal only while the return fetched it. Either command ended that, and kept its assignment. By reading, it came in with [the fix for returns from a further hall](return-from-a-further-hall-is-outside-its-evacuation.md).

**Fix.** The `move` is refused, and the `evacuate` makes a move back of its request.

**Test.** `RankedRequestsTest.neitherAMoveNorAnotherHostsEvacuationStrandsAVmThatAReturnFetches`.

**Cost.** None is known. Such a `move` was refused before that fix too.
