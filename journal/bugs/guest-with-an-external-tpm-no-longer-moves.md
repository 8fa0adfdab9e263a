# A guest with an external swtpm no longer moved

**Found by** a model-run test of the fixes for guests.

**How it showed.** Each attempt failed with "No such device or address". After three, the sound destination was closed.

**Cause.** The destination took the swtpm's socket for its state, and tried to sync it. [The syncs before the confirmation](lost-guest-is-left-where-its-nvram-never-came.md) brought it in.

**Fix.** The state is found by that socket. [Three more regressions](slow-system-disk-keeps-a-uefi-guest-from-moving.md) were mended with it.

**Test.** `LibvirtDriverIT.aGuestWithAnExternalTpmMoves`. The case passed once on real programs after the fix.

**Cost.** None is known.
