# Plain VMs took the only hall that suited others

**Found by** a model-run test of forecasts. A site that was 35% full did not fit, since plain VMs filled the one host with huge pages.

**Cause.** Halls were dealt by memory and paths alone, and repacking never crosses halls.

**Fix.** A job is first kept to the halls in which some host suits it and is fast enough. If jobs are still left out, they choose first, then those with
needs, then the rest, up to three times. The result stands only if it leaves out fewer, and none that had a place.

**Test.** `SeedsFollowThePlanTest.plainVmsLeaveTheOnlyHostsThatSuitOthers`.

**Cost.** Up to three more placements, where there are several halls and some VM finds no host.
