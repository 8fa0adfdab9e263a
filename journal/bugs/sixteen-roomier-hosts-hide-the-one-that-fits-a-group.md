# Sixteen roomier hosts hid the one that fitted a pinned group

**Found by** a model-run test of [the fix](drain-of-a-full-hall-stalls-every-command.md) that had brought it in. The group was blocked beside an empty host that suited it.

**Cause.** Only 16 hosts are judged in full, and a search that was cut short counted as a full hall.

**Fix.** It no longer does. **Test.** `DedicatedTest.roomierHostsDoNotHideTheOneThatHasAGroupsCpus`.

**Cost.** A hall with over 16 hosts that lack only dedicated resources is not found full, so such a group is blocked, and does not go to its drain's other hall.
