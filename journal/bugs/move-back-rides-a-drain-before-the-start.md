# A move back began before the start time

**Found by** `bench/faults --mixed 9301320`, at bad2da52.

**How it showed.** A start time lay ahead, and a drain was taking a guest from hall c to hall b. The operator gave `move --back`, and was told that nothing moves before the start.
The guest went at once to hall a, which the drain did not name.

**Cause.** A move waits for the start unless a drain to another hall needs it. A move back that comes after such a drain outranks it, so it took the drain's freedom from the start, but kept its own hall.

**Fix.** Until the start, the drain leads and the move back waits, as it already did behind a drain within the hall. If the drain names that hall too, one move serves both.

The first fix left the guest blocked if the drain's hall was no part of the evacuation. Its landing there turned the request into the undoing of a drain's move, to which an evacuated hall is closed.
A request that `move` had already marked to be fetched from any hall now stays as it is.

**Test.** `DrainHallsTest.aMoveBackInto…`.

**Cost.** Such a guest moves twice.
