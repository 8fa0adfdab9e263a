# Two pumps, and an arena for each thread

All figures are from `bench/real-rates`, with emulated guests of 3 GiB on 32 idle virtual cores, unless stated. Every byte was compared.
Two figures in a cell are a first and a second move. CPU is in seconds a GiB.

## Why four guests had no figures

A run took some 30 s to allocate, fill and compare them, and 9 s to move them. The first call also spent 31 s gathering its GiB of files, and each later one 7.
Both are quicker now. One series in about thirty never ended its first run, and that was not traced. The script now gives up on a copy that does not begin, and says why.

The case with no budget was also wrong. It had a `stream_gbps` of 200, so each guest in turn was leased the whole link.

## The problem

Four guests carried 15 to 19 Gbps of a budget of 28, on 9 cores. The guess was a shared bottleneck. It was wrong: with a young generation of 64 MB, only the
first compiler, 32 arenas and no `HostRate` they still carried 17. A pump takes about a second for a GiB on these cores, where it takes 0.55 on five cores of another machine.
So each stream's one pump was full.

## Each change by itself

Each row is one series, so differences under a tenth mean little.

| change | one guest: Gbps; CPU | four at 28: Gbps; CPU | kept |
| --- | --- | --- | --- |
| before; the one guest has 4 GiB | 8.1, 8.6; 3.7, 3.6 | 12.6, 18.6; 5.1, 4.3 | |
| a second connection from 4.8 Gbps, and a hungry pump woken only for a full frame | 9.2, 9.7; 4.3, 3.6 | 22.5, 24.5; 5.0, 4.5 | yes |
| and the destination's pump writes to QEMU itself (7516217c) | 9.2, 9.6; 4.2, 3.7 | 21.8, 22.6; 5.0, 4.6 | no |
| that, and the reader spins for 40 µs before it sleeps | 9.4, 9.7; 3.8, 3.8 | | no |
| that, and streams' code is optimised ten times sooner | 9.3, 9.7; 5.0, 3.8 | 20.4, 21.5; 5.3, 4.6 | no |
| the second row, with 64 arenas, and a whole read handed on at once | | 24.0, 24.4; 4.6, 3.9 | yes |

The pairs of changes in the second and last rows were not measured apart.

- **Writing from the pump** only moved the writer's 0.3 s to the pump. The guess had been that the hand-over between cores was the cost.
- **Arenas.** Agents had one, to save memory, and the profile shows `malloc` under BoringSSL. With four guests and no budget, 32 arenas and a larger heap took the destination's
  pumps from 1.86 to 1.41. An idle agent has 44 to 46 MB of its own either way, and 53 to 57 after a move.
- **A socket of 2 MiB from the source's QEMU**, by `net.core.wmem_default`, gave 34.3 Gbps against 36.3, and the same CPU, with four guests and no budget. It had three pumps a stream.
  The reader sleeps 5,000 to 8,000 times a GiB, so this had seemed the largest gain. Passing QEMU such a socket was therefore not built.

[The list of earlier figures](runs/earlier-figures.md#streams-at-real-rates) has the outcome, beside the build before.

## What is missed

| aim | result |
| --- | --- |
| 97% of a stream of 10 Gbps | The median second has 99.7% or more. Whole moves, with their pause, have 96.4 to 98.4%. |
| 97% of a budget of 28 | The median second has 84 to 96%. For the last second only two guests are left, at 10 Gbps each. |
| 93% at 30 ms | 57 and 84%, through a relay in Python and while CPU was being stolen. |
| QEMU's rate with no budget | 28 and 36 Gbps, against 40. |
| half of multifd's CPU | 2.9 to 3.8 against 4.5 and 5.6 for one guest, and the same as multifd's for four with no budget. |
| compressed, no slower for each core | 9.2 against 7.8. zstd itself takes 6.6 of that. |

Half is 2.2 to 2.8. In a warm move the two QEMUs take 0.85, and the threads that only copy from and to their sockets 0.7. The pumps take 1.6, of which a profile on five cores
puts 40% in the kernel, a quarter in BoringSSL, and a third in Java, JNI and copies. Sealing whole frames in place with keys exported from TLS might save that third. It was not built, since it
would be a record layer of our own.

**A `stream_gbps` far above what a stream carries costs half the rate.** At 45, one series of four guests held 34 to 36 Gbps. In two others, three moves of four fell to about 15 after
a second or so, as if one guest went at a time. The likely cause is that `HostRate` limits the host to what all four carried, and one stream is then leased all of that. It is not mended.

## A ceiling for each stream, which was not kept

A trace of the leases bore that cause out. Four guests of 1 GiB, on three cores of a busy machine, were each leased 45 Gbps. Within two seconds their host was limited to 7.7,
and one stream held all of it. The guests then went one at a time.

The cure that was tried gave each stream a ceiling in round one, while its host had other moves and no stream had carried 70% of `stream_gbps`. The ceiling was 6% above what
the stream last carried, and rose by a fifth whenever it was filled. All four streams then kept a lease, and the host was never limited.

But all four runs had a switchover aborted. In the one that was read, the guests became ready together and none met its pause limit. The one such run without the ceiling had no abort,
though another case on those cores had four. It was never run on idle cores, so no gain was shown.

A trace of streams of 2 Gbps under a budget of 5.6 gave two leads on the unfilled budget. The margin doubled twice, and the host was limited below the budget. Also the fourth guest had no rate
for the first 4 s, and only two guests were left for the end. Those cores were themselves a limit, so neither lead is proved.

## One ceiling for all streams, which was not kept either

The simulator shows the fault once its streams are held to 10 Gbps and the files say more. `StreamCeiling` is one figure for the cluster. It is set when a stream that is about
the fastest so far falls short, and rises while streams fill it. That shortfall is not held against a host. It is never under 10 Gbps, so it leaves slow hosts to `HostRate`, and does
not open more streams on crowded cores, which is what the first try did.

Twelve guests of 8 GiB, on hosts with ports of 25 Gbps, in simulated seconds:

| `stream_gbps` | one host: before; now | six hosts: before; now |
| --- | --- | --- |
| 10, which is true | 34.3; 34.3 | 30.7; 30.7 |
| 20 | 59.6; 37.9 | 40.2; 35.5 |
| 45 | 84.4; 38.1 | 37.4; 35.6 |

It landed as "Lease a stream no more than streams carry", and a model-run test then found a regression. A lone stream cannot tell its own limit from its host's. So a host that carried 11 of
its 25 Gbps was never called slow, its busy guest was throttled late, and a night of 21 s took 65. That hits true files, and the old fault only wrong ones, so it was undone. A ceiling would have to be borne
out by a second stream on the same host. [The third try](bugs/high-stream-rate-halves-a-hosts-rate.md) does that.

## The series that never ended

The benchmark chose each port by binding it and letting go, so two of its processes could be given the same. That happened in 24 of 3,000 draws of twelve ports, and an agent that cannot listen
leaves the first run waiting for ever. No port is now given twice. That is one series in 125, where about one in thirty was seen, so it may not be the only cause.

Sixteen fresh series of one guest of 1 GiB were then run on three crowded cores. None hung, which is too few to show a cure. Eight ended well, and seven aborted, six of them, as read, for the pause limit. In one the
script divided by zero, since its meter had taken no reading for half a second.
