# After a short cut, a link took the held-up bytes and its whole room together

**Found by** `LinkLimitsTest`, which once saw 848 MB in a quarter of a second against a bound of 820. A later change moved the simulator's random
numbers and hid it. Run over 400 seeds and three lengths of cut, the same test failed in 242 of 1,200 cases, with up to 879 MB. So it was a real breach of `tenants`.

**Cause.** Three migrations handed their rates to three others while a cut held what they had sent, on a path of 45 ms. The rates made way for those
bytes only while their allowances were held. When the cut healed, the bytes landed, the allowances were released, and the next round leased the whole room again.
The span that held the burst was not over. Whether a test saw it depended on when that round fell.

**Fix.** When a lane releases bytes that were overdue, or that outstayed their lowered allowance, the rates go on making way until that span has ended
(`LinkAccount.releasedLate`). Going by the time alone left 138 failures: with a distant leader, a cut of 0.2 s looks like an ordinary handover.
With the lane's own word that an answer was overdue, the most in 1,200 cases is 818 MB.

**Test.** `LinkLimitsTest.norDoTheyWheneverTheLeadersNextRoundFalls` runs the same scene with twelve seeds. Six of its 36 cases failed before.

**Cost.** None without a cut or a stall: 599 VMs simulate to the same four decimals at round trips of 0, 10, 30 and 50 ms. With one, the link idles for as long as the late bytes took.
