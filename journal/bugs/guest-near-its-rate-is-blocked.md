# A guest that needed over 95% of its rate was blocked, though it could cross

**Found by** generated halls ([cost model](../cost-model.md)), where such guests crossed in the end, at up to an hour's
cost.

**Cause.** One margin decided both when to throttle and when to give up. I had guessed that a guest at 97% resends its
hot set thirty times. It does not, since a page that is written twice in a round is sent once.

| a guest of 16 GiB that writes to all of it, at | 94% | 96% | 97% | 98% | 98.5% |
| --- | --- | --- | --- | --- | --- |
| times its memory that the night sends | 4.8 | 5.4 | 5.8 | 6.5 | 6.9 |

**Fix.** Throttles, staging and hosts still go by 95%. A VM of no group that would be blocked is tried up to 99%, if it
is predicted to send at most eight times its memory. The night gives up at eleven. In 28 such nights, every guest that
the plan let through crossed at its first attempt. A member of a group is not tried so: its mates would resend their
writes for as long, or be split from it.

**Test.** `PlanAndNightTest.aGuestThatWritesNearlyAllOfItsRateIsNotBlocked`.

**Cost.** Such a guest holds a stream several times as long as a calm one. If its samples were low, that is wasted.
