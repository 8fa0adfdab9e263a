# A stray took no room while its VM moved elsewhere

**Found by** a model-run test of the core. A restore left a partial copy of 4 GiB on a host of 5. While its VM moved to another host, a second guest of 4 GiB was sent there.

**Cause.** A stray's memory counted only while its VM had no live move between any hosts.

**Fix.** It counts unless a move of its VM awaits this very host, for which admission keeps room already.

**Test.** `LateOutcomesTest.aStrayKeepsItsRoomWhileItsVmMovesBetweenOtherHosts`.

**Cost.** None.
