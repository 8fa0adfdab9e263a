# Driving QEMU

## The problem

The protocol needs a hypervisor that never stops or restarts a guest by itself, that can be parked
for any time, and whose throttle ends with the lease. QEMU does none of these as it comes. The options
were checked against its source at v10.0.2 (`migration/`, `qapi/migration.json`) and at v11.1.0.

## Holding a guest ready

| option | outcome |
| --- | --- |
| a low `downtime-limit` | Not built. QEMU completes whenever nothing is pending, whatever the limit. |
| `pause-before-switchover` | Not built. It pauses after stopping the guest. |
| carry the return path, and withhold it until the stop | The first plan, and the streams were built to carry it. The source's agent closes its stream on the confirmation, which can overtake the return path's last message. The source would then count the migration as failed, and take its disks back. |
| **end the return path at once** | `migration_can_switchover` lets a stopped guest through with no acknowledgement. The driver writes the 8-byte closing message itself. The streams lost their return path in 36431ec. |

The price is a dependence on that message's format and on the older meaning of `switchover-ack`,
which is why versions from 11.1 are refused.

## Throttling

`dirty-limit` needs KVM, and a cgroup quota would outlive a dead agent. Pulsing `stop` and `cont` would
release the hold. That left `auto-converge`, which must be on from the start.

Turning it on for every copy was the plan. Its 5 s timer takes, in the main loop, a lock that a blocked
stream holds. With the stream left unread, a guest answered on its serial port for all of 14 s without
the capability, and fell silent after 9.1 s with it. Parking is routine, so it is now on only where the
dispatcher foresees a throttle, and such a copy is cancelled when it stalls.

| who cancels | outcome |
| --- | --- |
| a thread of the agent (6ff3e25) | Passed its test, and **lost a guest** in the lab. The agent was frozen for 12 s. On waking it closed the stream, and 5 s later QEMU aborted in `migration_bitmap_sync_precopy` on `ram_state`: the blocked timer had armed itself again after the migration ended. |
| **a process of its own** (6467808) | It watches `dirty-sync-count`, which is what the timer looks at. With the agent frozen for 14 s, the copy was cancelled in the fourth second, and the next attempt moved the guest. |

The wrong guess was that a frozen agent would cost only a frozen guest.

QEMU's `dirty-pages-rate` leaves out writes to pages that already wait, so for a guest that cannot
converge it is about the stream's own rate. Passed on, it can persuade the dispatcher that no throttle
is needed. In three runs the throttle came 10 to 13 s into the copy, which sent 189 to 221 MiB of a
64 MiB guest. The figure is now withheld while a backlog masks it. The next run throttled at 5 s and
sent 122 MiB, but some runs before had done as well, so the cause is not proved.

A throttle used to begin 2.3 s after round one, and the copy of a 64 MiB/s guest took 15.0 s against a plan
of 12.6. Under emulation each look for dirty pages waits out the vCPU's sleep, and QEMU acts only on its
second finding of too many writes. Looking less often while the throttle is in force gave 14.2 s. Letting
QEMU make its first finding at the start of the copy gave 13.7 s, and 405 MiB instead of 425 (ddbb27d).

A test guest's need of a throttle depends on the processor time that it gets. Pinned to two cores of a
machine at a load average of 120, the lab test's 100 MB/s guest crossed with none, and the test failed
on that alone. At 400 MB/s it did not converge in two minutes, so the test keeps 100.
Once idle guests cost less (below), it passed twice of two on two cores shared with four busy loops.

## Empty pages

QEMU reports them only as it passes them, so the first round one is the first that is known. One share
for the whole hall was chosen over one for each app, which would have few guests to learn from. With
half of every guest empty, the example's forecast was:

| | forecasts, in order | it ended at |
| --- | --- | --- |
| every page counted as full | 43.9, 53.0, 48.3 and 41.6 s | 39.3 s |
| the learned share | 31.6, 30.2, 30.7, 29.3 and 29.4 s | 29.6 s |

These are single runs, at load averages of 210 and 150, so the difference in the ends says nothing.
Watching the forecast also showed it leaping from 47 to 86 s in a run of 55 s. The guess was QEMU's
coarse samples. The cause was that a new plan's tickets were added to the moves already under way.

## Where a pause goes

On three cores, a lone guest's pause was 40 to 123 ms and the group's about 200. QEMU's events and the
logs split a lone one into 9 to 38 ms to the confirmation, 11 to 46 to the commit and 11 to 60 to the
resume. The guess was QEMU loading the state. It was mostly waiting for a core.

| cause | change |
| --- | --- |
| Six questions to the destination between the commit and the resume | Two: its events have already shown the rest (70b0cb9). |
| An idle guest's 1 kHz timer cost 8% of a core | Calm guests tick as rarely as every 10 ms, at the same write rate (70b0cb9). |
| The witness asked both QEMUs every 2 ms during the pause | It asks only the source, every 5 ms (70b0cb9). |
| The next copy's watchdog JVM, and each arrival's memory check, began inside other guests' pauses | They wait 1 s and 0.2 s (283abf3). |

With those, and the servers' start-up caches, which came at the same time, the ten lone pauses of two runs
on the same cores were 32 to 90 ms, with a median of 44. The changes were not measured one by one. What remains is
the first commit under a new leader, which took 150 ms of one group's 217.

The first of these runs also lost an attempt to a race: a socket's file exists before QEMU listens at it.

## Predicting

The first benchmark gave the model a guest's true write rate and the empty pages of the very move that it
predicted, and drove the driver with no scheduler. It said little about the product, and was replaced
(42f6e7f) by one that takes `plan --cluster` before each request, for the same eight guests.

`plan` was 15% short on the example. It took a throttle to apply from the first byte, where the dispatcher
waits for the end of round one, and stopped guests at 187 ms of copying, where the dispatcher aims at 20.
Both are corrected, and it now has the cluster's empty share.

| for the empty share before any move | outcome |
| --- | --- |
| read random pages with `pmemsave` | Not built. It writes guests' memory to files, and needs each machine's memory map. |
| a migration to nowhere | Not built. It reads all of every guest. |
| **the rounds of earlier moves** | A few pilot moves are enough, if the guests are alike. |

One guest's planned bytes were 521 MiB in one run and 688 in the next, for 525 and 537 sent. Short samples
that agree within their noise are now averaged. The worst error of 24 since is 23%, so that is no cure: the
hot set is still solved from one short sample and one long one.

A pause is predicted as the median so far, plus what the guest's own final copy adds. Single pauses
scatter by more than 10% around any figure, and groups take longer than their final copies explain.
