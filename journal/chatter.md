# Noticing chatter from the counters

This is what guards a night with no [flow samples](flow-samples.md). Its figures are from before those existed.

## The problem

At 2427b3e a wrong `traffic.csv` filled the link with chatter for good after 83 of 300 VMs (`stale-traffic`), and no data at
all did so after 151 of 600 (`no-traffic`). Status blamed the tenants.

## The design

The links' load beside migration changes at commits because of chatter, and at any time because of tenants. So each change at a
commit is held against the predicted one. A regression of one on the other says whether the data is right. I considered fitting
weights for the data and for the labels together, and did not build it: setting refuted data aside is enough, since labels
already order a hall that has none.

Each rule was switched off alone, on the 41 halls of [room.md](room.md), in the same way.

| rule switched off | halls not emptied | mean ratio of the rest | chatter TB | and |
| --- | ---: | ---: | ---: | --- |
| none | 0 | 1.639 | 57 | `stale-traffic` takes 1.026; `no-traffic` stops after 122 VMs, at 69 of 80 Gbps |
| refuted data is set aside | 8 | 2.316 | 182 | `stale-traffic` stops after 74 VMs |
| no start out of turn, and no wait for a quiet spell, under heavy chatter | 1 | 1.782 | 87 | |
| what has crossed of an app pulls at the rest | 0 | 1.740 | 81 | |
| units whose chatter would not fit are held back | 0 | 1.640 | 59 | `no-traffic` fills the links, and breaks `progress` |
| split apps may use half the reserve | 0 | 1.639 | 57 | kept: a stopped night could not go on from labels alone |
| a stop must be borne out by lone commits | 0 | 1.639 | 57 | kept: the last check before a stop rests on it |
| no start in a deep dip | 0 | 1.638 | 57 | removed in 837b57b |

## Troubled halls

The halls of `bench/troubled`, run in one JVM with the audit as the only judge, and without the replay:

| code | seeds | emptied | emptied only by a fixed count | with a broken promise |
| --- | --- | ---: | ---: | ---: |
| just before 736ec35 | 61001 to 61500 | 496 | 2 | 1 |
| just before 155ecca | 62001 to 62500 | 497 | 0 | 0 |
| just before 837b57b | 62001 to 62500 | 497 | 0 | 0 |

Of the first two losses, 61401 is in [room.md](room.md). On 61390 recurring dips block a strict group of 36, which `fixed:2`
moves VM by VM ([parking.md](parking.md)). Of the three that nothing empties, two have both wrong traffic data and misleading labels. The fixed counts use the
product's own reading of the counters.

At 965977f, by the replay: `kestrel` 1.0387, `chatty` 1.0394, `write-heavy` 1.0898, `huawei` 1.0338, `forty-group` 1.0557,
`fourteen-hot` 1.3270 and `fourteen-together` 1.0566, all within their limits on chatter. `chatty-blind` took 2.10, from 2.22.

## What failed

- I expected that the right order would be enough once the data was set aside. One hall's plan was good, and its night still took 7.2
  and stopped: with no data, waiting for a quiet spell looks free, so apps were scattered. Keeping to the order gave 1.27.
- A surge behind cached counters fell in the same readings as commits, was taken for chatter, and stopped a hall that had none.
  So did tenants that rose in small steps. Hence the lone commits, and the one more move after a minute.
- That move is made only behind slow counters. With live ones it used up the reserve that labels then needed to finish an app.
- Forgetting the measured chatter after three quiet commits lost real chatter at its plateau, and the links then filled.
- Each new leader began from no chatter and added some. It now starts from the logged figure.

## A rise on one link

On a lab, one link's tenants went from 4 to 12 Gbps about 10 s after a failover, with a commit about every second. The charts showed
9 Gbps of chatter, where flow samples gave 0.86. The meter summed the links, and its only defence was to clip a step to three usual
ones. A new leader has few steps, so a surge that spans several readings sets what is usual.

Chatter spreads by capacity, so a step now counts only as far as every link stands above its own lowest tenant load (`CommonRise`).
This limits rises alone. As a cap on the level, tenants that left one small link would erase chatter that had been measured.

With it, one run of the same lab with a failover showed 1.5 Gbps of chatter at most, as the samples did.
On 24 chatty halls of 150 VMs with several links, misleading labels, no traffic data and no samples, 23 nights stayed the same. The other
stops after the same 39 VMs, at 1,081 s instead of 1,280.

Flow samples are not used as a bound. They are means over half an hour, the estimate does not say whether every host gave some, and
the meter is the guard for what they miss. So a rise on all links, or on the only one, can still be taken for chatter, until
[lone commits belie it](bugs/tenants-load-is-taken-for-chatter.md).

## The responses in full

- `traffic.csv` stands while the samples agree with it, and gives way where they do not. App labels fill the gaps.
- While samples are few, a move starts only if the links also have room for the traffic that they may have missed.
- What is left is ordered again only when its expected chatter changes by 15%. Moves under way go on.

| what is seen | the response |
| --- | --- |
| the counters contradict `traffic.csv` | the file is set aside with a warning, and the order is made again from samples and labels |
| the file is set aside, or chatter over a tenth of the links costs room | no VM goes out of turn or waits for a quiet spell |
| a unit's chatter might not fit beside that of the moves under way | it waits, and fewer moves run at once |
| chatter would take nearly all that tenants leave | only VMs that lower it, or whose apps are already split, may go |
| every host gives samples, and they lack that rise | it is charted as the tenants', unless commits that came alone show it too. Moves leave room for it until three such commits do not |
| no unit fits | every waiting VM is `blocked`, and the links stay usable |
