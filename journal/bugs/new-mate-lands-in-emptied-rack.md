# A new member of a group that was asked back landed in a rack being emptied

**Found by** a model-run test of the core. `move --back` waited, `evacuate --rack` followed, and files then added a
guest of the other hall to the group. It was sent into that rack and stayed.

**Cause.** A newcomer took its group's goal, but not the hosts that were asked to be empty since.

**Fix.** The members share those hosts whenever they share a request.

**Test.** `TurningUpTest.aNewMemberOfAGroupThatWasAskedBackKeepsOffTheHostsEmptiedSince`.

**Cost.** None.
