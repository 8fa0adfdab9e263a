# A link's room from cached counters

## The problem

At 2427b3e every poll was taken to be fresh. A switch that refreshes every 3 s read as idle for 2.6 s and then as
overfull, so nothing moved in 200 s and `tenants` broke. Tenants that peak once a second were followed reading by
reading: 1,301 GB went past the room by the replay, while the audit said 294 GB and `held`.

## The design

Rates are taken between changes of the counter. The period is bounded over the longest run of evenly spaced changes, and
the agents' own bytes are subtracted over the same span. The room stays under the peaks of the last 3 s or two readings.

Each rule was switched off alone, in a private build of 155ecca. The halls are 41 of 100 and 200 VMs, all with wrong traffic
data and most with other troubles (`generate --troubled --with wrong-traffic`, seeds 701 to 740, and seed 185). The rules were
tuned on these same halls. Each figure is one simulated run, judged by the audit.

| rule switched off | halls with a broken promise | geometric mean ratio | and |
| --- | ---: | ---: | --- |
| none | 0 | 1.639 | `fast-oscillating` crowds 1.1 GB; 5 s counters at 90% tenants take 1.67 |
| peaks are held | 8 | 1.602 | `fast-oscillating` crowds 1,138 GB |
| the period is taken over many changes, not one gap | 0 | 1.769 | 5 s counters at 90% tenants take 2.38 |
| a rise in a long span is doubled | 1 | 1.644 | 1,966 GB past the room in all, against 1,547 |
| a full link is first yielded by half, not whole | 0 | 1.646 | a hall whose every commit fills the link takes 1.42, against 1.26 |

On real processes, `cached-counters` (3 s, tenants at 60%) took 1.122 at 56a852b. With 5 s and tenants at 90%, a night of
39 s at the floor took 2.03 at 965977f. Neither put a byte past the room. The second is slow because 3% of the link, which is
kept free, is 30% of that room, and the period is known only roughly in the first minute.

Just before 837b57b, by the replay, `write-heavy-real` took 1.0898 with its 5 s counters and 1.0770 with live ones.
`kestrel-real`, with 3 s counters, took 1.0275.

Keeping under the peaks has a price. `fast-oscillating` fills the link for half of each second, so nothing moves until that
ends, and the ratio is 1.975 where the old night's was 0.87.

## Restless tenants behind slow counters

`kestrel-wire` has tenants that wander by about 1.3% of a link every 20 s, and counters that are 5 to 20 s old. It took 1.146, where no schedule beats 1.10.
Its schedule left 2.56% of the true room unused:

| the link carried | share of the time | share of all room lost |
| --- | ---: | ---: |
| under a tenth of its room | 1% | 1.11% |
| a tenth to nine tenths | 2% | 0.44% |
| more | 97% | 1.01%, of which 0.55% is the leases' allowance |

A link that reads as full is given up whole, since it hides what tenants want to send. That was held like a peak, for two readings. But the first reading
after it shows the tenants alone, so it now ends there. That alone gives 1.140, and is as quick to make way as before.

The aim of 1.13 is missed. What is left is the first reading's yield (0.55%), and the 3% of a link and the doubled rise that let a surge show.
Yielding only a part at first would answer a surge that began late in the span before only after 2.7 periods, and the promise is two. These margins protect
tenants, so they were not traded for time.

## A new leader with no counters

It took half of the budget, which once was 116% of the room. Now the log keeps each link's capacity and others' load by the
latest counters, and such a leader acts as its predecessor would have when those went stale. The logged room itself would not
do: it is 0 while a leader waits for its first reading, and each blind leader would halve it again.

## What failed

- I expected that yielding a full link whole was harmless. On one hall with heavy steps of chatter, twelve seeds of the
  simulator gave ratios of 1.29 to 2.37, and four nights stopped. With one halving first they gave 1.24 to 1.27. Remembering that
  a switch had counted more than its capacity did not help: six nights stopped.
- An outage of 2 or 3 s within a span of 10 s thins its mean and is never seen in the speed. That broke `tenants` on seed 61401,
  until the doubled rise was held for two readings. An outage that hides most of a span can still do so.
- The audit's first rule gave no time to leave any room that had lasted under 2 s. That broke sound nights after a raised budget,
  or a link's return. It now holds the tenants' peaks instead (9d12b1c).

## The room for each state of the counters

| the counters | the room, up to the budget |
| --- | --- |
| count migration apart | the capacity, less the others' highest load in the last 3 s or the last two readings |
| count only the total | the same, after subtracting the agents' own counts. At least 3% of the link is kept free |
| count only the total, and the link is full | halved again and again, since a full link hides what tenants want to send |
| answer, but give no rate yet | none |
| are 2 s overdue, or plainly miss migration's own bytes | half the last known room |
| stand still while the agents send | half the room that they showed before they stood still |
| stand still while nothing moves | all of it in plans, but no more than that half is leased until they count |
| lack a port that is up, or a trunk's port that has carried traffic stands still or vanishes | half the last known room, or half of what the other ports leave if that is less |
| are missing | half the last room that counters gave any leader, which the log keeps; or half the budget |

## What a source of counters must do

**From an exporter.** `--counters URL` reads these in Prometheus's text format, five times a second. Series of one
link add up, so a trunk may list its ports. Give a port's metrics the same labels. A port that has carried traffic
and now counts nothing, not even LACP or LLDP, cannot be told from a stuck one, and halves the room unless its own speed is 0. An exporter may take up to 2 s
to answer, if it reads its counters at the same point of each request.

The manual's Prometheus options were run with net-snmp 5.9, snmp_exporter 0.21 and Prometheus 2.42. A port with no description
or no speed is skipped. snmp_exporter's own pages cannot be given to `--counters`.
