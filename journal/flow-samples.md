# Learning the traffic from flow samples

## The problem

With no `traffic.csv`, `chatty-blind` took 2.10 times its floor with 249 TB of chatter, and `no-traffic` stopped after 122 of
600 VMs. The links' counters show [how much chatter there is](chatter.md), but not whose.

One sample stands for 10 MB. The median flow of `chatty` has 26 Mbps, so its two switches catch it every 1.5 s. A hall with enough
traffic to fill 160 Gbps gives thousands of samples a second. I expected sparse samples to be the hard part, and that the first
minutes would need an order of their own. They did not: the first build gave 1.0397 and 3.26 TB.

## The design

| choice | why | instead of |
| --- | --- | --- |
| Agents push their whole tally, with the time for which each guest was watched. | A new leader needs one message a host. A host with no samples sends nothing, so at cf7da68 `chatty` and `forty-group` with none were the same nights as before, to the last digit. | Polling, or sending changes. Neither was built. |
| The tally is kept by address, and the leader matches it. | Only the leader has `ips` and the other hosts' guests. It can also tell overlapping addresses apart by which two hosts report a flow. | Matching by VLAN or port, which mean nothing on another host. |
| The samples first judge `traffic.csv` as a whole, for scale and scatter, at four standard errors. | True data then stays as it is. | Always mixing in the samples. With that, seed 1 of `forty-group` took 1.099 against 1.056; five other seeds were no slower. |
| A new order needs a change of 15% in the present order's chatter. | Noise cancels out of that sum, and it costs one pass over the flows. A blind hall of 1,500 VMs had two plans in all. | A trial arrangement for each estimate. Not built. |
| A flow that plainly began late is measured from its first sample. | Otherwise a mean over half an hour hides a new flow. | |
| The parser is the project's own, in 180 lines. | Only two record types are needed. It was checked against the XDR definitions of sFlow version 5 and against Open vSwitch, and is fuzzed in `DatagramTest`. | |

The counters' guard was expected to become needless. It stays, since it is all that protects a hall with no samples.

## Nights

`bench/nights --shared DIR blind` at 9def03c: ratio and chatter, by the replay. The generated halls were not used for tuning. Their
names say what the operator has.

| site | with true data instead | with samples | from half of the hosts | from none |
| --- | --- | --- | --- | --- |
| chatty-blind | 1.0395, 3.32 TB | 1.0396, 3.35 TB | 1.0398, 4.41 TB | 2.1010, 249.01 TB |
| no-traffic | 1.0257, 0.23 TB | 1.0258, 0.23 TB | 1.0257, 0.23 TB | stops after 122 VMs |
| stale-traffic | 1.0255, 0.18 TB | 1.0255, 0.18 TB | 1.0255, 0.18 TB | 1.0255, 0.50 TB |
| 91001-wrong-data | 1.6556, 1.42 TB | 1.6834, 1.17 TB | 1.6819, 1.85 TB | 2.1272, 17.30 TB |
| 91002-labels | 1.0588, 0.53 TB | 1.0591, 0.53 TB | 1.0580, 0.74 TB | 1.0624, 1.29 TB |
| 91003-nothing | 1.1235, 3.99 TB | 1.1580, 6.16 TB | 1.1255, 4.24 TB | 1.1451, 6.21 TB |
| 91004-wrong-data | 1.1054, 2.37 TB | 1.1041, 2.78 TB | 1.1097, 3.85 TB | stops after 303 VMs |
| 91005-labels | 1.0488, 0.26 TB | 1.0492, 0.34 TB | 1.0545, 0.45 TB | 1.0774, 0.81 TB |
| 91006-nothing | 1.0475, 0.27 TB | 1.0479, 0.29 TB | 1.0478, 0.56 TB | 1.0464, 0.71 TB |
| 91007-wrong-data | 1.0717, 0.73 TB | 1.0767, 0.86 TB | 1.0744, 0.99 TB | 1.2208, 6.35 TB |
| 91008-labels | 1.0692, 1.11 TB | 1.0685, 1.38 TB | 1.0664, 1.62 TB | 1.0673, 1.96 TB |
| 91009-nothing | 1.1096, 1.70 TB | 1.1095, 1.85 TB | 1.1119, 3.15 TB | 1.1109, 4.02 TB |

Seven of the nine end within 0.5% of the night with true data. 91001 is 1.7% longer. 91003 is 3% longer, and 1% longer than with no samples. With the
simulator's seeds 2 and 3 it was 0.3% shorter and 1% longer than with true data. Its plan forecast 2.1 TB, so the loss comes from the
dispatcher's departures from the order, which I did not trace. Most of these halls miss 1.05 with true data too.

Halls with true data (`unsampled`), against 28cf139, which is from before samples and compression:

| site | 28cf139 | samples from half of the hosts | from none |
| --- | ---: | ---: | ---: |
| `kestrel` | 1.0393 | 1.0395 | 1.0395 |
| `chatty` | 1.0398 | 1.0394 | 1.0395 |
| `write-heavy` | 1.0916 | 1.0921 | 1.0915 |
| `huawei` | 1.0338 | 1.0338 | 1.0338 |
| `forty-group` | 1.0562 | 1.0587 | 1.0594 |
| `fourteen-hot` | 1.3270 | 1.3255 | 1.3255 |
| `fourteen-together` | 1.0564 | 1.0532 | 1.0532 |

`chatty-blind` with the memory and cores of `kestrel-real` (`blind_compressed`) took 0.449.
App by app, fixed counts of 12, 18, 24, 29, 36 and 60 took 1.093, 0.955, 0.931, 0.938, 0.961 and 1.053. So it takes 48% of the best.
The counts of 18 and 29 are from 7e5c659, by the audit.

## A safe start

Flows that no sample has caught carry about as much as those that just one has (Good and Turing's estimate). Each VM under way is
charged its share of that, so few move while samples are few. Samples come so fast that this seldom binds. On `six-hundred` with no
labels and meshes of 40 it changed nothing. With meshes of 120 at 12 Mbps a pair it cost time: 1.056 and 0.94 TB, against 1.045 and
0.29 TB with it switched off, and neither night crowded the tenants. It is kept because an order chosen from few samples flatters
itself: that hall's first plan forecast 0.27 TB, and the next, a second later, 0.51. It does not cover a plan made before any summary has come.

## On real processes

- Open vSwitch 3.1 with its userspace datapath, at d2a5f34: two tenants with the same addresses sent 24.0 and 89.6 Mbps, and
  `survey` wrote 24.6 and 90.5. The kernel's datapath and tunnels were not tried.
- `no-traffic`, shrunk ten times, on 12 hosts and four cores, with the leader killed after 40 s: all 600 VMs moved at 1.099, and every
  promise held. With the case's own 120 agents on those cores it also ended, at 1.80, but six pauses passed their limit.

## What it costs

| | |
| --- | --- |
| an idle agent, with no guest traffic | 0.25% of a core |
| with 100 datagrams a second, which is 2.8 Gbps at the manual's rate (`bench/agent-budgets --datagrams 100`) | 0.56%, against an aim of 0.5%. It was 1.5% while each datagram woke a thread. `sampling=1000` halves the datagrams |
| one estimate at 90,000 VMs (`bench/ten-times --flows 90000`) | 1.2 to 1.7 CPU seconds, at most once in 9 s and later once in 25 minutes; 4 to 10 ms of the decision loop |
| their memory | 104 MiB, or 318 MiB if clients outside the site fill every summary |
| `simulate` on `kestrel` | 12% of a profile at 9def03c. Summaries and estimates were then made about 1.5 times as rare |

The simulator draws a count for each flow, and only when a host's guests change or a summary is due. Drawing each sample would take
300 million draws on `chatty`.

`PHASE_S=15 bench/ten-times 90000` ran once each way at f05d1eb, with three schedulers and 10,000 agents on seven cores of a busy
machine, which is far too few. Both runs were stopped at the failover.

| `FLOWS` | leader's CPU, cores | VMs committed a second | resident, GiB | `status`: median, p99, ms | the same among cordons |
| --- | ---: | ---: | ---: | --- | --- |
| `off` | 1.22 | 4.5 | 4.7 | 58, 330 | 50, 214 |
| `blind` | 1.50 | 8.3 | 6.2 | 44, 390 | 2,211, 3,667 |

### On an idle machine

`FLOWS=blind PHASE_S=15 bench/ten-times --steady 90000` and the same with `FLOWS=off` then ran in turn at 03ac510, on an idle 32-core
AMD EPYC. The third pair had `WAVES_JAVA_OPTS=-Xmx2g`. I allowed each run 225 s, which was too little: the agents took
107 s to connect, and every run was stopped during its cordons. So **`status` among cordons, resident memory and live objects were
not measured**. The heap's figures are from `-Xlog:gc`, at the end. I took the longest of the three logs to be the leader's.

| | `off` | `blind` | `off`, 2 GiB | `blind`, 2 GiB |
| --- | ---: | ---: | ---: | ---: |
| leader's CPU, cores | 1.57, 1.67 | 1.77, 1.73 | 1.70 | 1.75 |
| decision loop busy, % | 8.8, 9.7 | 10.1, 9.4 | 9.9 | 8.3 |
| `status` median, ms | 17, 17 | 17, 17 | 19 | 17 |
| `status` p99, ms | 34, 27 | 45, 36 | 34 | 30 |
| p99 in the first 15 s of reads | 47, 36 | 54, 71 | 45 | 40 |
| `evacuate` acknowledged, s | 4.6, 4.2 | 12.2, 5.0 | 4.4 | 9.8 |
| heap in use after a young collection, MiB | 2,417, 2,450 | 3,324, 3,345 | 1,178 | 824 |
| heap committed, MiB | 14,496, 7,584 | 11,280, 13,328 | 1,515 | 2,048 |

- **Half a core is met.** Samples add 0.05 to 0.20.
- **50 ms is met in steady reads.** It is missed in the first 15 s of reads, unless the heap has a cap.
- **500 MiB is missed** with the default heap, which holds about 900 MiB more. Garbage bounds it, and not what is kept. An estimate
  outlives a young collection, so it moves to the old generation. The collector had grown the heap to three times its use or more,
  and its use never fell. Under the cap the blind leader's heap was collected down to 824 MiB, with no cost in CPU or in `status`,
  though 533 MiB more were committed. An estimate in reused arrays, or a collection after each, might close the gap. Neither was built.

The backlog among cordons has a likely cause, which no run has confirmed. By the code, neither a cordon nor a read walks the sampled
graph on the decision loop. A read takes two running sums, and estimates, reviews and plans are worked out on the planning threads.
But a cordon brings a new plan once the last is 90 s old. Each reader asks every 100 ms and is timed from when its read was due, so
reads of about 140 ms on crowded cores add up to a median of 2.2 s. That machine showed the same backlog with no samples, in its
first reads: 1.8 s.

I did not trace why `evacuate` was acknowledged later in the blind runs.
