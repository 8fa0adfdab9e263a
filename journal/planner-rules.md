# What each of the planner's rules gains

## The question

The planner had gathered rules for placing and ordering, each added for one hall. Each was switched off by itself on 80 generated halls
that it had not been tuned on: seeds 72000 to 72079, of 150 to 600 VMs, a quarter given thin racks and a quarter unlike hosts besides their
own traits. The code was that of 78a604d, with switches that were not kept. With all rules, they throttle for 86,661 s and have 11.4 TB of chatter.

| without | mean night, and its standard error | halls 1% longer, shorter | worst | throttle s | chatter TB | verdict |
| --- | --- | --- | ---: | ---: | ---: | --- |
| sharing moves out by racks | +0.68%, 0.20 | 15, 0 | +12.1% | 92,725 | 11.0 | kept |
| trading slow hosts' VMs | +0.21%, 0.14 | 4, 1 | +9.1% | 110,066 | 11.5 | kept |
| tying apps together where traffic has gaps | -0.05%, 0.07 | 1, 1 | +1.2% | 83,699 | 14.0 | kept, for chatter |
| the rehearsal's limit on running ahead | 0.00%, 0.03 | 1, 2 | +1.3% | 88,423 | 17.8 | kept, for chatter |
| playing the night backwards for the starts | -0.12%, 0.09 | 2, 3 | +1.5% | 86,695 | 12.2 | kept, for chatter |
| balancing racks in each stretch and group | +0.01%, 0.05 | 2, 2 | +3.5% | 87,281 | 11.4 | kept, see below |
| spreading a group's writes over racks | -0.06%, 0.03 | 0, 1 | +0.1% | 86,576 | 11.9 | kept: a test's group is blocked without it |
| repacking for a VM that fits nowhere | -0.05%, 0.04 | 0, 1 | 0.0% | 86,104 | 11.3 | kept: halls packed to 98% need it |
| fast hosts for busy writers | 0.00%, 0.04 | 1, 1 | +2.3% | 88,093 | 11.3 | kept: it decides who can converge |
| a price on hosts and racks that would end late | -0.03%, 0.04 | 1, 1 | +1.1% | 86,901 | 11.4 | kept for the halls of [placement.md](placement.md) |
| limiting a small rack's share of a stretch | +0.05%, 0.06 | 4, 2 | +2.9% | 87,096 | 11.2 | removed |
| giving away room that a too large VM leaves | +0.07%, 0.09 | 1, 1 | +6.8% | 86,601 | 11.0 | removed; a rack now refuses a VM that none of its hosts holds |
| refusing a slow host within the chosen rack | -0.02%, 0.02 | 0, 1 | 0.0% | 86,705 | 11.3 | removed |
| keeping moves of the same hour on different hosts | +0.02%, 0.05 | 1, 2 | +1.8% | 87,178 | 11.4 | removed |
| VMs that talk to no one go last | -0.02%, 0.01 | 0, 1 | 0.0% | 86,626 | 11.4 | removed |

Four rules are kept though these halls show no gain: each guards a case that the generator does not make.

## Together

Rules can stand in for each other, so sets were tried on seeds 73000 to 73099. Without all four of the finer rules for racks, the nights were
as long (+0.03%), but throttling rose from 82,623 s to 94,737 and chatter from 13.8 TB to 15.6. So the stretches stay. On those seeds sharing
by racks gained 0.56% and trading 0.16%.

The five were removed in 2db044e. On seeds 74000 to 74079, of up to 1,500 VMs, that made the nights 0.08% longer, with a standard error of 0.05.
Three halls were 1.2% to 2.4% longer, and one 1.1% shorter. The four reference sites of 9,000 VMs moved by 0.0013 at most.

## Ties that noise used to break

`ThinRackNightTest` asks that a small rack not fill at the start of the night. It failed once 16e00e2 made the night use exact
guesses in place of noisy samples. The first guess was the removed limit on a small rack's share; putting it back changed nothing.
Moves choose their racks hottest first, and among guests that are exactly alike that was the night's own order, so the first 16
all took the small rack. Ties are now broken by a fixed shuffle. The test was left as it was.

## The rules of order and placement in full

The plan and the dispatcher share one cost model. A guest writes to a hot set, which fills up, and more slowly to the
rest of its memory, called the tail. A move converges if keeping up with those writes takes at most 95% of its rate,
under the deepest throttle that it allows. A VM of no group is tried up to 99%, if it would send at most eight times its
memory.

- **Order.** Each drain is ordered by itself. Groups that are already split go first, then moves in flight, then what the operator moved first. Next
  come guests that could not converge, or would risk their windows, under the chatter with their neighbours, who wait
  for them. One whose window opens late begins sooner instead, if that is enough. If two would strand each other, the second is blocked.
- **Shared windows.** Copies that need the same links or ports for their windows begin early, the busiest last, and wait
  for the opening. If not all can be in time, the largest are given up, which leaves the fewest behind. Later plans
  keep that choice. Those VMs are still tried, after the others.
- **Several halls.** Each gets a share that lets all paths end together, spread evenly along the order. A declared group lands
  in one hall, and so do VMs that talk mostly to each other. The shares are chosen again once the paths' room has been different for 20 s.
- **Within a hall** each VM moves alone. It goes to an empty host, such as one that a rolling drain has given back, and
  last to one that a drain has yet to empty.
- **Full destinations.** If not everything fits, whole units stay behind, first those that cannot converge or keep
  their windows. Later plans leave out the same VMs. Placement is a heuristic: beyond about 98% full, or sooner with
  many spread rules, it may block a VM for which some packing exists.
- **Narrow rack uplinks.** If a destination rack's uplink would be busy for over 60% of the links' time, the moves are
  first shared out so that the racks carry equal bytes throughout the night. The shares are fixed with the plan.
- **Slow destination hosts** get lone guests that write little, since those resend little at any rate and no group waits
  for them. Fast hosts go first to guests that could not converge, or keep their windows, without them. A guest that
  has become too busy for its host by its turn gets a faster one.
