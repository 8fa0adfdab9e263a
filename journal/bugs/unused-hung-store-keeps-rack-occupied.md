# A hung store that no guest used kept a move from ending

**Found by** a model-run test of streams.

**Cause.** Settling a move, dropping a copy and clearing a seed each listed the hidden folder of every store.

**Fix.** Each reads only the stores of the transfer's disks.

**Test.** `DiskIdentityIT.aStoreThatTheGuestDoesNotUseIsNotTouched`.

**Cost.** None.
