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

A pause was then predicted as the median so far, plus what the guest's own final copy adds. Single pauses
scattered by more than 10% around any figure, and groups took longer than their final copies explained.

## A second try at 10%

The agents and the leader were made to print the time of each step of a pause. On three busy cores a lone one at 16 MiB/s was 15 to 28 ms
of final copy, 4 of loading, 3 to reach the leader, 7 to 25 of commit and 4 to resume. QEMU's 100 ms buckets play no part,
since its rate limit is off.

| finding | change |
| --- | --- |
| The driver added 128 KiB for what QEMU might have gathered, and the dispatcher stopped at 512 KiB however slow the stream. | Gathered pages are counted from QEMU's page counters, and a small guest's mark goes down to 128 KiB (ceb6ff8). |
| A final copy was 1,195 KiB where 679 were reported. `dirty-pages-rate` still held the mean of round one, or was masked by a backlog, in copies with no throttle too. | It is trusted only for the round that it covers, or when no backlog hid writes (ceb6ff8). |
| The log's pauses were 3 to 10 ms longer than QEMU's, being timed by the agents' loops. | They are dated by QEMU's events (ceb6ff8). |
| The median of earlier pauses included their final copies. | Each commit records its final copy, and the plan learns the rest, from the later half of the moves (ceb6ff8). |
| The plan gave the longest final copy by the link's room, and the dispatcher by the guest's own path. | One rule, the dispatcher's (ceb6ff8). |
| Pilots with empty memory had nothing left at their stop, yet paused as long as others. Their plans were up to 90% over. | Less than 10 ms left counts as 10, which is what the traces showed being sent while the order travels. Two such cases are still 25% and 31% over. |
| A group's ready member had 0.9 MiB/s while one that lagged had 13.7, and the pause was 250 ms. | A ready member's rate has a floor, and the plan uses it (1400303, b14498c). |
| A throttle of 99% made the example take 73 s instead of 49. | It stays at 95% where that leaves a fifth of the load (1400303). |
| The hot set was solved once, from the first short sample. | It is solved again as up to five are averaged, each of three windows. |

`sample-pages` was already at QEMU's most for these guests. The `dirty-bitmap` mode was not built: in v10.0.2 its counter grows only
in the function that imports an accelerator's bitmap (`include/exec/ram_addr.h`), which emulation does not call.

The same benchmark on an idle machine, with four cores a lab. 481c44d ran six times on the usual guests and twice on the drawn ones.

| | 481c44d | 83a28cb |
| --- | ---: | ---: |
| median pause of a single move, usual and drawn guests, ms | 33, 34 | 27, 29 |
| median pause of a group, ms | 82 | 53 |
| a group's pause: median error of the plan | 46% | 20% |
| a single move's pause within 10% | 18 of 68 | 38 of 90 |
| the same by medians | 6 of 18 | 12 of 18 |
| a hall's median pause within 10% | 4 of 14 | 4 of 15 |
| bytes within 10%, usual and drawn | 46 of 48, 15 of 20 | 37 of 40, 43 of 50 |
| time within 10%, usual and drawn | 45 of 48, 20 of 20 | 33 of 40, 48 of 50 |

The changes were not measured one by one. What went against the guesses:

- Coarse samples were thought to be most of the miss in bytes. The old code did far better in these runs than the 19 of 24
  that it had before, and the new does no better on the usual guests.
- Time got worse. A lone move had been charged for sharing the link, and that hid the 0.3 s in which its destination starts.
  The start could be learned as the pause's overhead is. It is not.
- The masked dirty rate had made the dispatcher take a guest that writes at its stream's rate for a calm one. Seen rightly, it gets the
  long final copy that the policy intends: 287 MiB and 131 ms, where it had 320 MiB and 63 ms. In one of six runs at 0cc58b7 it
  sent 562 MiB, probably because a sample called for a throttle in mid-copy and the attempt began again.
- Leaving a spinning QEMU unread for 20 ms was meant to block it. It makes about ten empty sections a millisecond and its socket
  should hold nearly 300, so it hardly blocks. The rest stays, at 10 ms, to gather them into one frame.
- A group's slow commit was put down to the dispatcher's round on cold code. That took under 1 ms; the wait was for the slowest member.
- Solving the hot set again for as long as samples agreed would take a slow drift in the rate for a change of hot set. `chatty` was
  1.0401 with that and 1.0399 with the limit of five, which is within its noise.

## Letting the copy catch up

Timestamps in the servers split 16 lone pauses, of 20.8 ms at the median, into 9.8 ms until QEMU had given its last byte, 3.0
until it was loaded, 0.9 for the confirmation, 1.3 to the leader's decision, 3.6 of commit and 2.5 to the resume. The first
part ranged from 4 to 14 ms, by where the last poll fell. No polling interval lay inside the pause.

| option | outcome |
| --- | --- |
| a lower aim for every hypervisor | Not built. By rounds it costs bytes, and it changes every simulated night. |
| the driver delays its `stop` | Not built. The delay would come out of the time to give up, and the stop would rest on an older reading. |
| skip the question to the destination before `cont` | Not built. It is worth 1.4 ms, and it is what lets a guest whose QEMU has died go back to its source. |
| **the leader waits for a lower mark** (c55bbe0) | Only where the source says that it sweeps. `bench/nights targets` printed the same before and after. |

Both builds in turn, on the same four cores of a busy machine. The drawn guests ran twice and three times.

| | daff9dc | 66b4f6f |
| --- | ---: | ---: |
| median pause of guests that are alike, and of drawn ones, ms | 23.1, 23.5 | 13.5, 16.0 |
| the plan's median error, ms | 1.8, 3.2 | 1.2, 2.8 |
| pauses within 10% | 16 of 24, 7 of 20 | 14 of 24, 11 of 30 |
| pauses within 5 ms | 21 of 24, 17 of 20 | 24 of 24, 21 of 30 |
| pauses within 10% of their other runs | 18 of 24, 8 of 20 | 15 of 24, 13 of 30 |
| times within 10% | 21 of 24, 18 of 20 | 24 of 24, 27 of 30 |
| the pause of a drawn guest that writes 0.8 of its stream: error | +79 to +107% | +4 to +18% |

So the pause is shorter and the count within 10% is no better: what was removed was the part that a plan can know, and the
commit's scatter is now a larger share. The shorter pause was kept, since the guest is what feels it.

Bytes had been planned high for busy guests, which was put down to coarse samples. Given the true rates of 13 guests, the
model of rounds was still 0 to 12% over. QEMU stops going by rounds in its last second.

| model, with true rates | error |
| --- | --- |
| rounds | 0 to +12% |
| **rounds, then a sweep from 1 s** | -2 to +6% |
| also a look in the last second of every round | -5 to 0%, and more code |

What went against the guesses:

- The start was thought to be the 0.3 s that times lacked. It is 0.06 s, or 0.2 for a host's first. The rest was the lab's spare
  1%, and the pilots' empty first MiB, which the plan takes for 1.6% of every guest.
- The guest of 25.6 MiB/s had been planned 93% too long. Above a load of 0.7 the aim grows as 1 / (1 - load), so a sample that
  was 4% high gave a pause of 46 ms. Its mark in the move itself was 20 ms, probably because QEMU's own dirty rate is low. Now
  the lower mark decides.
- A busy guest was thought to gain less from the 7 ms that go before the stop. With that term, and pilots of 15 to 17 ms, 1 of 10 pauses
  of seed 11 was within 10%, and most were planned 3 to 8 ms long. The term went in 66b4f6f, and the final runs took a new seed.
- The guest that writes at its stream's rate was planned within 5% at 130 ms. It now pauses for 93 to 100, and its plan is 11 to 28%
  short, since how far 0.25 s of sweeping gets depends on the small difference between two rates.

Fewer looks would shorten a throttled move under emulation. They were left, since each later look is that much less of a
failover that the copy survives.

## The commands of each step

| step | how |
| --- | --- |
| attach | A token in the folder shuts out an earlier agent, and `yank` cuts its connection and stream. A migration that somebody else began is left alone. A QEMU that hangs holds up no other. |
| list | `query-status`, and the `blocked-reasons` of `query-migrate`, say whether a guest can move. Each guest accounts for one process. |
| own | An object inside the QEMU, `waves-attempt`, notes the attempt and whether it has stopped or resumed the guest. A QEMU without that note, or migrated by hand since, is never resumed or destroyed, unless it is empty and has yet to listen for a guest. |
| sample | `calc-dirty-rate`, by page sampling, measures its writes. |
| hold | `switchover-ack` is on and never acknowledged, so QEMU does not stop the guest by itself. |
| throttle | `auto-converge`, with its first and last step set alike. |
| sweep | Under KVM, with under 1 s of sending left, QEMU looks for dirty pages continuously. A lone, unthrottled guest then runs up to 0.25 s longer, which shortens its final copy. Emulation can lose writes at such a look, so its guests go in whole rounds. A copy that can be throttled also gets a look every 0.5 s after its first round. |
| stop | `stop`. The agent then gives the disks up, and lets QEMU past `pause-before-switchover` to send the rest. No other stop leads to a final copy. |
| confirm | The destination's `MIGRATION` event says `completed`. QEMU has no checksum; TLS guards the bytes between agents. |
| resume, destroy | `cont`, `quit`. The recorded pause runs from QEMU's `STOP` event to its `RESUME`. |
| abort | The migration settings are put back. A qcow2 image is opened read-only before `cont` (with I/O threads, only its header is read), since QEMU drops a disk for good if its storage fails then. The guest waits while that fails, and status says so. |
