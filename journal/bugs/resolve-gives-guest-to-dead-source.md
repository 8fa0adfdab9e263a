# `resolve` gave a guest back to a source that had lost power

**Found by** a seeded simulation, once, and then repeated by a scripted one. Status put the guest on a host that held no copy.

**Cause.** The word was checked against every host's listing but the source's.

**Fix.** It is refused unless the source has listed its guests since it was given, or is declared off. Nothing could be resumed
there meanwhile in any case. A source can still lose power between its listing and the commit, as any host can after a listing.

**Test.** `DoubtTest.aGuestIsNotGivenBackToASourceThatMayHaveLostPower`.

**Cost.** The operator must repeat the word once that agent is back.
