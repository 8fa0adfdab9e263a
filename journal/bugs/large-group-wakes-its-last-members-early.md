# A large group gave its last members rate too early

**Found by** `LargeGroupTest`, whose night sent 1.4052 times its memory against a limit of 1.405. The test was first
loosened, which hid the cause.

**Cause.** Once every member's time to catch up had come, all shared the rate by what they had left, even those that had
had none yet. Each then had to be held, so the group, which writes 95% of the link, gained only 160 MB/s on its last 2
GB.

**Fix.** They share so only once all have had rate. That night sends 1.361, and the worst of ten seeds 1.369.

**Test.** `aGroupThatWritesAllThatTheLinkCanHoldCatchesUpInTurn`, with its earlier seed and limit again. It fails
without this rule. The rule that it once named, for nearly ready members, makes no difference here: 1.346 with it and
1.342 without, over ten seeds.

**Cost.** None was seen.
