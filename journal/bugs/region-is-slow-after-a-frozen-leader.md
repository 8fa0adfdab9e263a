# A region's links do not fill again after its leader is frozen

**Open. Found by** `bench/ten-times --region` at 3ebaa26e, in one run. The leader was frozen for 5 s, and another took over. 80 s later the links
had not reached 90% of their budgets, so the run was ended.

Two things were seen, and neither is shown to be the cause:

- The links were only 59% leased before any fault. Slow turns of the decision thread probably kept the admission window shut.
  4afdb7ad raises its floor in a very large cluster.
- The threads that serve connections used 8 cores, against 2.5 before. A freeze of 5 s makes all 18,000 agents dial that scheduler again.
