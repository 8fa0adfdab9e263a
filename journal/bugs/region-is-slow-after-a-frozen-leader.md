# A region loses too much link time when its leader is frozen

**Open, and much smaller. Found by** `bench/ten-times --region` at 3ebaa26e: 80 s after a freeze of 5 s, the links had not reached 90% of their budgets.

They now fill again. In one run the freeze cost 7.1 s of link time, against an aim of 3.
[The journal](../region-overload.md) has the changes, every run, and what is left.
