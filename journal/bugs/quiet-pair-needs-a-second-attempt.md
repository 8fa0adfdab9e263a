# A quiet pair under libvirt needs a second attempt

**Open in part. Found by** a lab of two idle, emulated Linux guests in one group, with a pause limit of 300 ms, on five cores of a busy machine. Every first attempt of eight was given up.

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

**Kept since.** A guest may now stand for a first attempt's time from when the hypervisor is told to stop it, if that ends later than the order's own time. So the checks cost a first attempt nothing.
A retry gets no more than before, which leaves the resume its time. The libvirt driver dated the stop by the answer to its call, which comes after the disks are flushed. It now dates it by the call, so reported pauses are longer by that wait.
The disks' work before the stop [is a step of its own](../preparing-the-stop.md). libvirt's checks are not, since they guard the very moment of the stop.

**What is left.** A switchover that needs over half of its limit after the stop still takes a second attempt. So does one whose checks alone outlast the order's time.

**Tests.** `HostAgentTest.theChecksBeforeAStopDoNotCountAgainstItsPause`, and `StopGateNightTest.aPairWhoseHypervisorsAreSlowToStopItMovesAtItsFirstAttempt`. `aSwitchoverThatNeedsOverHalfOfItsLimitIsNotGivenUp` is expected to fail. No real pair was timed again.

A pair also failed once at 35 Mbps with a limit of 5 s. One member was ready over a second before the other was given up, and a stopped group's rates do not change. One lab with those settings did not repeat it.
