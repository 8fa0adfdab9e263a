# A hall that fits can end late on a slow host

**Fixed. Found by** `bench/planner agreement`: one of 806 fresh halls that fitted. Seed 6590 was forecast at 1,125 s, fitted in
1,277, and took 1,330.

**Cause.** Many windows open at 897 s, and the night's last 200 s are eight VMs in turn on one port of 2.5 Gbps. The rehearsal had that
right. `NightEnd` then squeezed the links' idle time out of it, down to bounds that count each port's work from the night's start.
So the plan gave 4 GiB one second on that port. The first guess, that a later plan chose worse hosts, was wrong.

**Fix.** The end is squeezed no further than each port allows for the moves that wait for windows. The forecast is now 1,329 s. The night is
no shorter: the hall is now told the truth.

**Test.** `AgreementTest.aHallWithLateWindowsAndASlowHostEndsInTime`.

**Cost.** Such a hall's forecast is longer. Of seeds 6580 to 6780, 166 fit before and after.
