# Bookings

## The problem

Nova takes 13 to 17 s from a request to its offer, and 8 to 10 s to finish after a landing. The dispatcher picked a unit
and its destination about a second before the links wanted it. To ask only then would idle the links. To ask for
everything at the start would fix every destination, and leave every guest `migrating` all night, when its tenant cannot
reboot it.

All figures here are from the simulator, whose control plane has those delays.

## How far ahead

`BookingWindow` books along each line of the queue until the links have work for a horizon: some multiple of the learnt
delay, plus 2 s. A move counts for no more than it could send in the horizon, so enough are ready even if all that run end
at once. A unit whose ports are already booked for that long is passed over, as the launcher would pass it over.

Shrunk halls are the hard case, since their moves are far shorter than the delay. These are `--vms 600 --plain --seed 1`
shrunk 16 times, and `--vms 2000 --seed 5` shrunk 8 times. The wait is from an offer to its first byte.

| horizon, in delays | 600 VMs, s | median wait, s | 2,000 VMs, s | median wait, s |
| --- | ---: | ---: | ---: | ---: |
| no control plane | 278 | | 1,754 | |
| 0 | 347 | 4 | 2,016 | 11 |
| 1 | 294 | 7 | 1,784 | 10 |
| 1.5 | 292 | 16 | | |
| **2** | 293 | 25 | 1,766 | 28 |
| 3 | 293 | 43 | 1,767 | 46 |

At two delays what is left is the first offer's 15 s. That is over 5% of any night shorter than five minutes.

The real driver turned out to make a source's offers one after another, 2 to 8 s apart. The leader then learnt its own
queue as the delay, and booked more for it: the median waits rose to 36 and 32 s. It now learns only from an offer that
stood behind no other, and awaits eight from a source at most. They fell to 24 and 28 s, with the nights as long as before.

## Tried, and removed

In unshrunk halls a move lasts for minutes, and offers wait longer. Commit e9704cb7 counted the moves under way against
the horizon, on the guess that it would remove most of that wait. It did not.

| hall | median and longest wait, s | with e9704cb7 | bookings | with e9704cb7 |
| --- | ---: | ---: | ---: | ---: |
| 600 plain VMs, seed 1 | 53, 212 | 50, 211 | 600 | 601 |
| 500 VMs, seed 1 | 74, 1,228 | 60, 1,219 | 500 | 500 |
| 500 VMs, seed 4 | 106, 1,182 | 107, 1,110 | 506 | 519 |

Part of it is in groups, whose last members are offered with the first: without them the last hall's median is 53 s.
A lone VM still waited for 1,154 s there, which was not traced.

## Other choices

- **The mark is on the host.** A mark on each VM would miss a guest that a tenant has just booted, which an agent finds
  before the cloud's listing has it. It would have been moved behind the control plane's back.
- **Bookings have their own numbers.** The leader numbers attempts before it logs them. A booking that took a number
  meanwhile would have had the ledger refuse those admissions.
- **Offers and refusals are not logged.** A new leader hears the offers from the sources, and is refused again.

## What faults found

- A request can arrive after its caller has died or given up. Were the booking gone, the driver would move the guest
  unpaced. So a withdrawn booking stays for 30 s more. In one seed of 850 the leader's clock leapt over that wait. Gaps
  in its work no longer count. A leader that is frozen for longer between its proof and its request can still ask late.
- A rollback takes seconds on the real cloud, in which attempts were admitted and failed. Hence the state `CLOSING`.
- A VM that a long path blocks is tried every five minutes, and kept each offer for over a minute. A blocked VM now gives
  it back after 10 s.
- After a restore, a landed booking waited for ever for a driver that had closed it and forgotten it.
- The first check of rollbacks failed 12 seeds wrongly. It took a guest that its tenant had booted anew at the
  destination for a committed one.
- Of 450 seeds at 5f1d146e, two failed, both with disks and with no booking left. In seed 50 a group that turned back had a
  disk planned onto a host without its labels, and stayed split. `SeedOfRetreatTest` has that. **Seed 165 is open:** two VMs
  of a drain find no room, while groups that are only partly seeded keep theirs. That this is the cause is inferred.

## The calls of a booking

| the booking | its source's driver | the leader |
| --- | --- | --- |
| open | has noted it | calls `ask`. After a refusal it plans without that host, or rests the VM |
| open | has offered the move | admits the unit, once all of it is offered |
| landed | holds nothing of the move | calls `record` |
| withdrawn | fails the move, however late it comes | calls `withdraw`, for 30 s more after a failover or an unanswered `ask` |

A booking is settled once the control plane answers that it is done. Until then the VM is not booked again, and neither
host is called empty or safe. `BookingWindow` keeps the links' work booked for twice the time that offers have lately taken.
It gives back a booking whose VM is blocked, or whose turn has not been near for a minute, as in a pause.
