# Switching over on a log that is slow all the time

## The problem

With every scheduler's sync taking 110 ms, a third of the pauses passed a limit of 300 ms in some runs. In others almost no guest landed for as long as it lasted.

Both have one cause. The leader logs a proof as soon as the last has committed, so its disk is nearly always in a sync, and a pause's commit waits for that one and then for its own.
`LogSpeed` saw 110 ms at one moment and 220 ms at the next. It let guests stop on the first figure, and stopped none on the second.

## Options

| option | why not, or why |
| --- | --- |
| Plan for twice the measured commit. | It keeps the limit, but then no guest moves until the disks are mended. |
| Hold back every other entry during a pause. | Entries are decided as they are submitted, and none may overtake another. |
| **Stop a guest only while no entry is on its way, and hold back proofs until its commit is submitted.** | Chosen. Proofs are most of the entries, and a lease outlasts the wait. |

`SteadyLog` times lone proofs apart from those behind another entry. Twelve lone ones within a factor of 2.5 make the log steady, and it is then used at once, where it used to wait for two spans of 8 s.
A lull is asked for only if queueing has been measured, so a log that is slow because of distance still switches several guests at a time.
A command that arrives in the pause can still delay its commit by one sync.

In the simulator, a log that turns to 100 ms a commit no longer stops the evacuation for 16 s (`StopGateNightTest`). A first threshold, of eight commits within a factor of 1.5, passed that test only by chance.

## Agents with a tenth of a CPU

Agents that run for 10 ms in every 100 carry about a seventh of their leases. In 30 s two guests landed, and three more were given up in their switchover, each losing its whole copy.
The leader counted a switchover's 160 ms from its order, of which a stopped agent used up to 90 ms before the guest had even stopped. A lone guest's time now counts from its reported stop.
