# A thousand agents on a machine

The budget is 40 MiB of PSS and 0.5% of a core when idle. The first agent took 57 MiB and 0.64%, with a
small heap, the serial collector and a shared ahead-of-time cache. Each row is the mean of 8 to 12 agents
with five connections, so shared pages still add about 3 MiB.

| change | PSS, MiB |
| --- | ---: |
| first version | 56.7 |
| trim the native heap | 44.2 |
| no ahead-of-time class linking, and compile ten times later | 39.8, with a slower start; dropped |
| C1 only | 41.1 |
| C1 only, without the schedulers' jars | 34.2 |
| C2 for the cipher alone, without those jars | 36.3 |

The surprise was 4.6 MB of byte arrays on the heap: the indexes of 77 jars, opened by the JDK's own
service look-ups, some of which cannot be turned off. The lab now gives agents a copy of the product
without the large libraries that they never use. The 12 MiB of the cache that each JVM writes to stayed
whatever was tried.

C1 alone would save 2 MiB, but only C2 uses the processor's AES instructions. So the options keep C2,
early for the cipher and late for everything else.

Idle CPU was ten separate wake-ups every 1.5 s, each on cold caches. An agent's five keep-alives now go
together every 2 s and are answered at once (722868e): from about 0.55% to 0.38% just after the start, and
0.17% once the code is compiled.

After nine or more moves an agent had grown to 55 MiB. The serial collector grows the old generation up to
the heap's limit before it collects it, and streams leave their buffers there. An agent now collects
once it has no move (a17294b).

A first move would load its classes and link its lambdas inside the guest's pause, and on a hall with
nine VMs a host that is one move in nine. So each agent moves a dummy guest to itself as it starts, and
the same run trains the cache. It was not measured without.

## After a night's work

In the whole hall agents averaged 40.1 MiB, since they had by then compiled their moves. Variants ran side by side in one
lab of 20 agents, through 178 moves and two schedulers' restarts. Of 43 MiB of private memory, 12 were the cache, 9 the heap, and
about 12 compiled code with its profiles and debugging data.

| change | MiB afterwards | agents' CPU in the moves |
| --- | --- | --- |
| none | 42 to 43 | |
| no compact headers, which pad each cached class to a kilobyte; a tighter heap and string table | 38 to 40 | the same |
| that, and compiling five times later | 34 to 36 | 3 to 6% more; dropped |
| that, and no profiles (352d8a3) | 35 to 36 | about 20% less |

The peaks of 55 to 61 MiB were the optimising compiler, which took 14 MiB for one method of the cipher, and did so again when
its guesses failed. With nothing inlined there it takes 3.

Profiles stay on outside the lab. There the optimising compiler reads them, and without them and the cipher's inlining the data path seemed
5 to 10% slower, in noisy runs.

A lab of one link, on four cores, ran in turn before and after: ratios of 1.152, 1.194 and 1.308 against 1.134, 1.133 and 1.129, and
99th percentiles of 179, 249 and 320 ms against 179, 166 and 148. With four links the same cores were swamped, and both versions
broke the pause limit. The new one was slower there, at 2.08 and 2.21 against one run of 1.83, and why is not known.

What is left is the buffers of ended streams, which wait in the old generation until the agent has no move. Passing them on to the
next stream was not built: a late write would then reach another guest's memory.

## An agent that is never idle

The collection waited for a moment with no move, so an agent whose moves overlapped grew until its heap was full. It now also collects once the
heap has grown by half and 16 MiB, while no guest is stopped (0d58097, f5134f7). Passing buffers from stream to stream was again left
alone for the heap's blocks, which late writers can reach. Batches' buffers are passed on, since one thread has each at a time.

Each row is one `waves lab run --scale 1` on four cores: 60 guests of 128 MiB that compress to 0.4, from one host to another over 0.8 Gbps, with
four migration cores. The figures are the peaks of the two agents' `Pss_Anon`, read each second. The aim was 150 MiB.

| | MiB |
| --- | --- |
| lone guests, one after another (91699d6) | 80 and 100 |
| two declared groups of 30, so 30 streams are open (91699d6) | 134 and 251 |
| the same, with a stream's large zstd tables freed near its end | 131 and 222 |

So the aim holds for streams that follow each other, and not for 30 at once. Each open stream then adds 3 to 5 MiB at its end, which was not
broken down further. Idle, ten agents of a lab had 36.1 MiB of PSS each, of which zstd's library is 0.5.

The first such run ended with an agent out of memory. The leader asked for samples of all 120 guests' pages at once, at 4 MiB each. They
now take turns.
