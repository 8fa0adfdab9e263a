# A region loses too much link time when its leader is frozen

**Open. Found by** `bench/ten-times --region` at 3ebaa26e: 80 s after a freeze of 5 s, the links had not reached 90% of their budgets.

After [several changes](../region-overload.md) it cost 7.1 s in one run on one machine, against an aim of 3. On [separate machines](../region-across-machines.md)
it cost 23 s in one run. In another the links stood idle for 45 s, until the new leader was killed too. The cause is not known. No command was lost.
