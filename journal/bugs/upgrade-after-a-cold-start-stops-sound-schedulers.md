# A sound scheduler stopped at its upgrade, after a cold start of a half-upgraded cluster

**Found by** the same test as [the minority's cold start](minoritys-cold-start-stops-the-sound-majority.md), whose cause and fix it shares. The last
release stores no cold start, so its disk went on without the record. Its stored generation counts as the one in which it last took part.

**Test.** `ColdStartsTest.soDoesOneThatWentOnUnderAReleaseWithNoColdStarts`.
