# A group on its way back turned round towards a member that cannot move

**Found by** a model-run test of staging. After a surge of 14 s it gave up its way back, idled facing a blocked member,
and was split for 166 s of 120.

**Cause.** The other way counted as open if hosts had room. And after a turn it went by a fixed wait, whatever time was
left.

**Fix.** `SplitWays` closes a way for any member with an impediment, even one on trial. Every turn now waits for the
last chance, as the first did.

**Test.** `StagedGroupsTest.norIntoOneThatIsClosedByAMemberWhichCannotMove`.

**Cost.** A group whose way back has stalled goes on later than it did, though still in time.
