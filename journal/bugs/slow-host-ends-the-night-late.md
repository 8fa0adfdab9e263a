# A hall that fits can end late on a slow host

**Open. Found by** `bench/planner agreement`: one of 806 fresh halls that fitted. Seed 6590 is forecast at 1,125 s, fits in
1,277, and takes 1,330.

**Cause.** Many windows open at 897 s. The night's last 200 s are eight VMs in turn on one port of 2.5 Gbps, with the
links idle. Which of its five plans or its trials put that much there was not traced.

**Tried.** Later plans now keep the earlier hosts where those rehearse better, which cured seed 5298 but not this one.

**Test.** `AgreementTest.aHallWithLateWindowsAndASlowHostEndsInTime`, expected to fail.
