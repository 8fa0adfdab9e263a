# The agents' compression stage

Real guests' memory compresses to about a third, but one core does only 150 to 250 MB of it a second, and a stream wants 1,250.
So the stage must be parallel, and must add little to a pause.

Unless said otherwise, figures are from `bench/compressor STREAM` on four cores of a 32-core AMD EPYC virtual machine whose other cores
were busy. Both ends run in one JVM, with two migration cores each. The streams are those that `bench/real-guests save` leaves: a
database, a JVM and a cache of 1 GiB each. Speeds there drift by a third from minute to minute, so each run times the library
alone just before. Sizes repeat exactly. The switches that chose the losers are in 7e778f6, and b269bd2 removed them.

## The roofline

With `c` cores at `s` bytes a second each, memory that leaves the share `p`, and a lease `L`:

| | memory a second | at 4 cores, 250 MB/s and 0.3 |
| --- | --- | --- |
| one stream | the least of `stream_gbps`, `L / p` and `c s` | 1,000 MB/s, on a lease of 300 MB/s |
| one source | `c s`, however many streams share it | the same |
| one destination | `4 c s` | 4,000 MB/s, so it seldom binds |
| a raw stream | the lesser of `stream_gbps` and `L` | 1,250 MB/s, on a lease of 1,250 MB/s |

At level 3 alone, with leases that never bind, the stage compressed this share of what the library does on the same cores. The aim was 85%.

| streams | leases, over what the cores can fill | % of the library: median of 5 (least to most) |
| ---: | ---: | --- |
| 1 | 1.2 | 95 (88 to 113) |
| 1 | 2 | 99 (91 to 123) |
| 4 | 1, as the product runs it | 95 (91 to 99) |

The stage adds one copy of the compressed bytes, and the first version already reached 93%, so nothing was tuned for speed.

## The design

- **A frame's header says whether its bytes are compressed.** Records inside the stream would have put a header on raw bytes too.
  As it is, a raw stream is byte for byte that of the last release, and is still read straight into the outbox.
- **Batches lie outside the heap.** zstd-jni pins an array for as long as it works, and every collection would wait for that.
- **The destination acknowledges a compressed batch only once it is written.** It acknowledges raw bytes up to 2 MiB early, as a
  socket would, but 2 MiB of batches can be gigabytes of memory. The source counts every unacknowledged batch as memory left to send.
- **A batch is at most a sixteenth of what is left**, from 2 MiB down to 128 KiB. Near the end it is whatever one read gives, since
  a hypervisor that has caught up may give nothing more.
- **The threads give up the agent's real-time priority.** What that costs a final copy on a full host was not measured.

Real guests' whole moves are in [real-guests.md](real-guests.md).

## Batches against a long window

Level 3, each whole stream once, with no limit from the lease. A window that is kept across batches makes a stream serial.

| | left of the database, % | JVM | cache | seconds for the three |
| --- | ---: | ---: | ---: | ---: |
| batches of 256 KiB | 30.6 | 27.7 | 36.6 | 12.5 |
| **batches of 2 MiB** | 28.8 | 26.7 | 35.5 | 12.3 |
| one context for the stream, with its 2 MiB window, as QEMU's multifd keeps | 28.5 | 26.6 | 35.4 | 25.0 |
| one context, with a window of 128 MiB | 25.8 | 25.4 | 34.3 | 29.6 |

The long window saves 3 to 10%, on guests of which it holds an eighth. It holds a stream to one core, at about 100 MB/s, and takes
128 MiB at each end. On a 48 MB/s link it took 9.5 s over the database, against 6.5 s. Batches of 4 MiB would save another 0.7%, and
double the buffers and the time for which a core cannot yield.

## Level against speed

On 288 MiB drawn from the three streams, in batches of 2 MiB, on one core:

| level | 1 | 2 | 3 | 4 | 5 | 6 | 9 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| left, % | 32.8 | 30.9 | 29.5 | 29.1 | 28.3 | 27.5 | 27.0 |
| MB/s | 437 | 318 | 247 | 183 | about 90 | 80 | 50 |

No fixed level wins, so each host mixes levels 1, 3 and 6 by what its streams' leases need (`EffortChooser`). Reports give the speed at
level 3 whatever was used. Otherwise a host that spent spare cores would look slow, and be leased less.

| the database, whole | level 1 | level 3 | level 6 | **mixed** (1967760) |
| --- | --- | --- | --- | --- |
| at 48 MB/s: % on the wire, and seconds | 33.6, 7.3 | 29.4, 6.5 | 36.1, 8.1, with some raw for want of cores | 28.8, 6.4 |
| at 24 MB/s | | 29.4, by the row above | | 27.5, 11.7 |

## When the cores cannot fill the lease

The planner sizes a lease to the cores, but its figures are late or wrong whenever a guest's memory changes. Each cell is memory carried, in %
of what the library does at level 3, and then the wire's bytes in % of that memory.

| lease, over what the cores can fill | level 3, and the lanes idle | with raw batches between | **level 1 first, then raw** (7e778f6) |
| ---: | --- | --- | --- |
| 1.2 | 95, 32.6 | 101, 38.0 | 112, 34.5 |
| 2 | 100, 32.5 | 126, 51.0 | 153, 42.0 |

The first guess was that raw batches were the answer. Level 1 is better until it too runs out. Raw batches are sent only while the host's
demand is over its cores: a passing queue must not cost three times the bytes.

## The final copy

The time for the last 20 MB, in ms: the median of 5, then the least and the most.

| | compressed | raw |
| --- | --- | --- |
| on a lease of 0.8 of what the cores can fill | **100** (89 to 115) | 175 (150 to 230) |
| on 4 times that, where over half of the bytes go raw anyway | 30 (19 to 32) | 20 (17 to 30) |

A raw final copy loses on the leases that the planner gives. Where a lease is large enough for it to win, the planner orders the whole
stream raw.

With four streams on two full cores, one stream's final copy took 408 ms (320 to 598) in its turn, and 326 ms (288 to 332) when its batches went
first and a core waited for them. Its lease alone allows about 280 ms.

## Only the changed blocks of a page

a68db18 has a trial that rewrites a saved QEMU stream. It keeps a keyed SipHash of every 256 bytes, and sends a page that comes again as an
XBZRLE record of the blocks that changed. QEMU loaded each rewritten stream to the same memory as the original. The streams were live
pre-copies at 32 MiB/s of memory, far slower than the product's, so they flatter it.

| | pages sent again, % | MB after zstd | with changed blocks | gain |
| --- | ---: | ---: | ---: | ---: |
| database | 13 | 323 | 300 | 7% |
| cache | 15 | 405 | 368 | 9% |
| JVM, stopped after 70 s without converging | 59 | 610 | 494 | 19% |

It was not taken.

- It cannot spare a throttle where the links have room. QEMU still hands over every dirty page whole, so the stream is bound by
  `stream_gbps`, which a raw stream reaches too.
- The hashes take 3% of the guest's memory: 2 GiB for a guest of 64 GiB, in an agent that is meant to hold 150 MiB.
- The untuned trial did 150 to 250 MB/s on a core, about what zstd does.
- `kestrel-real` resends about 2% of its memory, and this saves a third to three quarters of that.

## The stand-in

A stand-in page is noise and then zeros, in the proportion that `lab/memory.csv` gives, and compresses to within 2% of that at scales from 1 to
1,024. Its driver wraps the real codec, and holds the core until the modelled memory would have been compressed. The agent knows nothing of
that.

With batches divided by the whole scale, their own costs swamped a lab of ten agents on four cores: 0.64 and 0.69 times the floor, where the
simulator gave 0.49. Batches that stand for four times as much, and a stream that knows from its start that much is left, gave 0.53 and 0.54 (32bd443).
