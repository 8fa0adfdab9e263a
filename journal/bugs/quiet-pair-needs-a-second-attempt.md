# A quiet pair under libvirt needs a second attempt

**Open. Found by** a lab of two idle, emulated Linux guests in one group, with a pause limit of 300 ms, on five cores of a busy machine. Every first attempt of eight was given up.

**Cause.** A first attempt has about 160 ms from the order to stop until it is ready, and a second 215. A trace showed two costs.

| step, ms | a new agent | its second attempt |
| --- | ---: | ---: |
| changing its note, before the stop | 78 | 2 |
| reading the definition | 76 | 7 |
| reading the label | 33 | 14 |

Beside those, a warm switchover takes 150 to 160 ms there, in calls to libvirt. Some 50 ms of that come before the guest stops, and count all the same.

**What was done.** The source now makes those reads before its copy, and the destination has its parsers ready. The three steps then took 8, 20 and 16 ms, and one pair of four moved at its first attempt.

**Tried.** The source and the leader were made to count from the real stop. One idle pair under system libvirt, on three cores of a busy machine, then took 1, 2 and 2 attempts in three runs.
Without that it took 2 and 2, and once was in its third after 20 s. So it is no cure, and it leaves less for the resume, which takes 100 ms here. It was not kept. Of six pairs at once, none moved in 50 s either way.

**Not tried.** The checks before the stop could be a step of their own, which the leader orders first. That would gain the same time.
The disks' work before the stop [now is such a step](../preparing-the-stop.md). libvirt's checks are not, since they guard the very moment of the stop.

**Test.** `HostAgentTest.theChecksBeforeAStopDoNotCountAgainstItsPause` is expected to fail. It shows only that part of the cause.

A pair also failed once at 35 Mbps with a limit of 5 s. One member was ready over a second before the other was given up, and a stopped group's rates do not change. One lab with those settings did not repeat it.
