# A group turned back into a safe rack in which a guest had appeared

Found by a model-run reading of the known limits. The promise and the audit excused this.

**Cause.** A group could turn back to any host that held a guest, even one that had come after the rack was called safe.

**Fix.** Only a guest that has been there since the evacuation's first files opens a host. The promise and the audit
have lost the excuse.

**Test.** `TurningBackTest.aGuestThatTurnsUpInAnEmptyRackDoesNotOpenIt`.
`SafeRacksCheckTest.aGroupMayNotTurnBackThereThoughAnotherGuestHasComeSince`.

**Cost.** Fewer hosts to fall back on, where the one that a member left has failed. It is a rule of log format 3.
