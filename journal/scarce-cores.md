# Spending scarce cores

## The problem

`kestrel-fast` has 1,600 Gbps of links, and 452 of its 636 sources have one core to compress on. Those hosts need 1,340 s each to compress all their guests,
and the links are done in about 1,000. It took 0.639 of the floor (1,180 s), where no schedule beats 0.534. The links were 99% full until the last minute, so the loss was in the bytes.
By its schedule:

| | |
| --- | --- |
| on the wire, if all were compressed once | 113.6 TB |
| added by guests that crossed uncompressed | 39.6 TB, of which 3.5 left hosts that had cores to spare |
| resent pages and headers | 7.3 TB |
| the scarce cores were busy | 83% of the time |

The only rule was that a move goes uncompressed while the links have rate to spare. So whichever guest happened to be under way went uncompressed, however well it would have shrunk.

## The design

1. **`RawShares` chooses the uncompressed guests ahead,** at each count of the queue. It finds the shortest time in which the links, the ports and the cores all suffice, if each host
   compresses the guests that save most for each second of a core. The count then knows the true time left. Before, it took the slowest host's cores for the end, and so called too few hosts critical.
2. **Moves on scarce cores are served first.** Each takes about 95 MB/s of the links, against 3,000 for an uncompressed one.
3. **A group's member starts early** if its host has no time to lose and its guest writes little. No member waits for a timetable that outlasts the rest of the hall.
4. **Guests that have not been sampled count as average.** Sampling 9,000 guests takes 55 s, in which half of the cores had idled.

## Each step

`waves generate --plain --vms 1000 --with fast-links,write-tails`, seeds 71001 to 71004, the even ones with `huge-guests`. The rules were tuned on the first three. Each cell is one simulated run,
and each row adds to the one above unless it says otherwise. Any change moves one such hall by about 0.005.

| | 71001 | 71002 | 71003 | 71004 |
| --- | ---: | ---: | ---: | ---: |
| before | 0.630 | 0.753 | 0.658 | 0.638 |
| 1: chosen ahead; a guest goes uncompressed once 90% of it should | 0.621 | 0.705 | 0.635 | 0.619 |
| 2: scarce cores first | 0.611 | | 0.651 | |
| 3: members start early | 0.628 | | 0.645 | |
| ports count in the choice, and no timetable outlasts the hall | 0.615 | 0.701 | 0.635 | |
| uncompressed once 50% of it should | 0.605 | 0.668 | 0.618 | |
| (20% instead: not kept, as p99 pauses tripled) | 0.604 | 0.672 | 0.626 | |
| resent pages count in a guest's worth | 0.605 | 0.661 | 0.620 | |
| (cores counted on for 90% of the time, not 95%: no clear gain) | 0.606 | 0.669 | 0.610 | |
| 4: unsampled guests; members start early for any critical host | 0.602 | 0.664 | 0.613 | 0.587 |
| a guest's one stream limits its compressed share | 0.601 | 0.661 | 0.610 | 0.587 |
| the limit, by `bench/nights` | 0.575 | 0.620 | 0.559 | 0.548 |

Steps 2 and 3 at first cut the bytes and lengthened the evacuation, because each left a tail: the last group timed its members by a slow mate that was then sent uncompressed.
I had also left out of the choice the guests that compress no slower than their port sends. Memory that hardly shrinks is among those, and it then waited for a core to the very end.
The last row came from a test with three guests, which had become slower than with no compression at all.

Sampling why scarce cores idled was what found each next step. On seed 71003 after step 1: members waiting for their timetable 6.6%, no rate left on the links 6.4%, their own host's port 2.8%, nothing launched 1.7%.

## At full size

| `kestrel-fast` | time, s | ratio | uncompressed, TB added | scarce cores busy | links under 90% at the end, s | p99 pause, ms | chatter, TB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| before | 1,180 | 0.639 | 39.6 | 83% | about 25 | 52 | 6.2 |
| up to "uncompressed once 50% of it should" | 1,159 | 0.628 | 32.3 | 84% | 65 | 54 | 4.0 |
| up to step 4 | 1,113 | 0.603 | 30.7 | 88% | 28 | 97 | 4.1 |

The last row of the table above was not run at this size, where one simulation takes 12 minutes of an idle core.
**The cost is in the pauses.** Seven groups paused for 65 to 166 ms, within their limit of 300. In the one such group that was traced, on a small hall, a busy member caught up on a single core,
where it used to go uncompressed on the links' spare rate.

The older sites did not get slower: `kestrel` 1.0378, `kestrel-real` 0.4525, `write-heavy-real` 0.6278, `forty-group` 1.0557, `fourteen-hot` 1.3251 and `fourteen-together` 1.0534, each within 0.001 of before.

Halls that nothing was tuned on, with the other traits that their seeds pick (`bench/nights fast`):

| seed | bound by | limit | before | after |
| --- | --- | ---: | ---: | ---: |
| 71011 | links and cores | 0.633 | 0.707 | 0.667 |
| 71014 | links and cores | 0.620 | 0.678 | 0.649 |
| 71015 | links and cores | 0.638 | 0.743 | 0.683 |
| 71012 | racks | 2.63 | 3.20 | 3.24 |
| 71013 | racks | 2.59 | 2.99 | 2.97 |
| 71016 | racks | 2.85 | 3.63 | 3.72 |

I suspected step 3 of slowing the halls that racks bind. But unrelated commits then moved 71012 to 3.37 and 71016 to 3.59, and switching the early starts off gave 3.28 and 3.84. So those differences are noise.
Such halls are 14 to 30% over their limit, before and after, and nothing here addresses that.

## Two faults that hid idle cores

After step 4 the scarce cores still idled for 12% of the time. I guessed that leases were below what a core can do, or that handovers between two moves were slow. Both guesses were wrong: while a
stream ran, its core was full. Summing each scarce core's idle time by tenths of the evacuation, from the schedule, showed where it went. On seed 71003 it was 21% in the first tenth, 18% and 46% in the last two, and about 4% between.

5. **Members start before others go uncompressed.** Near the end only groups are left, and their members wait for their timetables. The links then had rate to spare, so moves that could have been compressed went uncompressed
   to fill them, which added 5% to the bytes. Now a waiting member starts early whenever that has just happened, if its guest writes little.
6. **What is left is counted under the fresh choice.** The count added up each host's work under the previous choice of uncompressed guests. One host whose guests had just been sampled then seemed to need twice the
   hall's time, so no host's cores counted as scarce until the next count. On seed 71003 that lasted for 160 s.
7. **A move with no time to lose waits for no core.** The last move of `kestrel-fast` was a guest whose memory shrinks by 3%. It waited 17 s for its host's one core, and ended 6 s after all others.

| | 71001 | 71002 | 71003 | 71004 | `kestrel-fast` |
| --- | ---: | ---: | ---: | ---: | ---: |
| before, from the tables above | 0.601 | 0.661 | 0.610 | 0.587 | 0.603 |
| 5 | 0.600 | | 0.609 | | |
| 5 and 6 | 0.598 | 0.662 | 0.600 | 0.584 | 0.590 |
| 5, 6 and 7 | | | | | 0.587 |

Step 5 alone mended the last two tenths of 71003 (6% and 13% idle), and that run then fell into the fault of step 6, which is how it was found.

Halls that nothing was tuned on, before and after steps 5 and 6:

| hall | before | after | |
| --- | ---: | ---: | --- |
| 71021 | 0.615 | 0.616 | |
| 71023 | 0.576 | 0.569 | One group of 13 paused for 640 ms, within its limit of 1,000. The longest pause before was 113 ms |
| 71012, bound by racks | 3.30 | 3.32 | |
| 71013, bound by racks | 3.03 | 3.01 | |
| `kestrel-real` | 0.453 | 0.453 | |
| `write-heavy-real` | 0.630 | 0.630 | |

## What stands in the way

The aim for `kestrel-fast` is 0.585, and is missed by 4 s of 1,084.

- **Scarce cores idle for 6% of the time** in `kestrel-fast`, and nearly half of that is in the last tenth.
- The limit of 0.534 counts neither groups' waits nor resent pages in a guest's busy spells. With cores 98% busy, seed 71001 is still 4% over its limit.
- **Halls that racks bind lose 9% to the rules, and the rest to their guests.** Seed 71012 takes 4,408 s with its racks' uplinks 99% full. With one link of the same rate in their place it takes 4,032 s.
  The difference is 1.1 TB of 15.1, mostly guests that cross uncompressed because an uplink has rate to spare for a moment, or that catch up uncompressed. Step 5 did not help there, and nothing else was tried.
