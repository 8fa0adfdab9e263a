# A rack was called safe while a host of it that the files lacked ran a guest

**Found by** a model-run check of a recorded night. Files that left out `a-2` were taken, and its rack was called safe
with `db` running there.

**Cause.** Only the hosts of the present files were judged.

**Fix.** An agent that the inventory lacks could stand in any rack, so `RackCheck` calls none safe while such a host
holds a guest or has yet to list. It keeps that doubt if the host falls silent. Holding every silent unlisted host
against the hall was not chosen: a rack that is emptied, switched off and dropped from the files would then block all
the others. So a new leader that never hears the host does not know of it, which the promise states.

**Test.** `SafeRacksTest.noRackIsSafeWhileAHostThatTheFilesLackHoldsAGuestOrFellSilentWithOne`.

**Cost.** Files for part of a site call no rack safe while other agents with guests are connected.
