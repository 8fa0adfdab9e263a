# Pacing a stream

The budget promise is about bytes on the link, whenever they land. A frozen agent's kernel goes on
sending, and a cut that heals delivers everything at once. So a plain rate limiter is not enough: a lane's
tokens and its unacknowledged bytes share one allowance, which makes the allowance a window too.

## Where the check goes

Pacing above TLS would miss the handshake, alerts and key updates. At a scale of 1,024 the handshake alone
is 1.6 MB of modelled bytes. The gate therefore lies between the JDK's TLS and the socket. A frame is paid for whole
before it is encrypted: paying record by record could leave half a frame stuck behind an allowance that
had just been cut, with no ack possible. A test counts the bytes at a relay and finds exactly what was charged.

## Where leased bytes went

295 VMs cut from `kestrel`, `--shrink 16`, four lanes a stream, with counters patched into the bucket. One
run each, on a 32-core machine at a load of about 50, so late acks are worse than they would be on a quiet one.

| scale, window | unused while dialling | unused for want of an ack | TLS, frames and handshakes | carried memory |
| --- | ---: | ---: | ---: | ---: |
| 1,024, 5 ms | 2.2% | 1.4% | 2.4% | 91.8% |
| 256, 10 ms | 1.8% | 2.5% | 0.5% | 92.5% |
| 256, 5 ms | 1.7% | 4.4% | 1.2% | 88.2% |

A large scale hides late acks, since the least allowance is then 13 ms of a lane, and pays for it in
headers. A handshake takes 11 ms of CPU at each end. Limiting the key shares to one group, or compiling
the field arithmetic early, changed that by about 1 ms, so the only cure is to dial ahead of the move.

## Reading ahead

The first version read two frames a lane ahead of the sockets. The hypervisor gave its last byte 3.8 ms
after the stop, and the confirmation came at 16.4 ms: the rest was the buffer draining. f908ca3 reads one
frame and 2 ms ahead. The guess was that this would take 9 ms off each pause. It took off about 1 ms
(last byte at 7.1 ms, confirmation at 15.5 ms), since the bytes that no longer waited in the agent still
had to be sent. It stayed because it holds less and costs only 0.3% more in empty buffers.

## Ten gigabits

One lane over loopback, on the same busy machine, where a plain TLS copy ranged from 7 to 12 Gbps. Gbps
reached under a 10 Gbps lease, in runs minutes apart; the first row also had a fixed young generation:

| version | Gbps |
| --- | --- |
| 02a9d29: a write and two reads for each TLS record, 512 KiB frames | 6.9 to 7.2 |
| one write a frame and buffered reads, frames of 1 MB | 7.2 to 9.4 |
| the same, 256 KiB | 7.7 to 8.4 |
| the same, 65,000 bytes (2a6477d) | 8.5 to 9.9 |

Longer frames were expected to win by saving wake-ups, and lost, probably because each copy then misses
the cache. The receiving thread is the limit. Answering up to eight frames at once when it is behind took the
median from 6.3 to 7.0 Gbps in alternate runs at a load of 54. A 2 MB young generation cost about a
sixth, so it now grows with the heap.

Those rows are a blocking `SSLSocket`. With `SSLEngine` on one thread at each end (9298a0e), a connection carried 6.9
to 9.4 Gbps. The guess was that the cipher's intrinsics were not in use. They were, but the JDK decrypts a record in
place, and then runs the hash and the counter apart instead of its fused routine: the cipher was a third of the
receiver's time. The rest was copies and wake-ups, with no one large part.

| option | verdict |
| --- | --- |
| a cipher provider of our own that decrypts into another array | about 15%, by the profile, for a provider that every connection would use; not built |
| several lanes, each with a share of the lease | while the shares change, their unacknowledged bytes can add up to more than the allowance; not built |
| several connections on one bucket (18e804d) | 98.9 to 100% of a 10 Gbps lease on the busy machine; chosen |

## Four connections against four copies

A lane with no limit reached 96% of four plain copies in one run, and 83% in a later one. The suspect was the pacer's
list of stalls, which had come in between. It was under 1% of the profile, and skipping it changed the rate by -6 to +5%. The
real sign was that the stream left a fifth of its cores idle, where the copies left none. A flight recording showed the
source's pumps asleep on the stream's lock for about two fifths of their time.

All runs are `bench/data-path` on four cores of a busy machine, in % of four plain copies. Rows of one series ran in turn.

| series | version | runs |
| --- | --- | --- |
| 1 | 62a1ef8, before the stalls | 90, 82, 87 |
| 1 | with the stalls | 75, 93, 77 |
| 1 | 352d8a3: a lock that spins, copies outside the destination's lock, less read ahead | 87, 85, 82 |
| 2 | with the stalls | 79, 84, 81 |
| 2 | 8b4b00f: 352d8a3, and queues kept level | 100, 91, 96 |

So the old version missed too, and the first fix was not enough, though short samples had promised 90% and more. The rest was one
connection filling its socket with megabytes while the others ran out of window.

In Gbps the second series gained less: 20.5, 23.5 and 21.6 became 23.1, 22.2 and 22.9, while the plain copies fell from about 27 to 24.
The machine was busier in the new version's runs, and its JVM options differ, though in the first series those left the copies as they were.
Within one JVM, level queues took ten alternate samples from 18.2 to 21.2 Gbps, beside copies at 21.6.

| option, in short samples | verdict |
| --- | --- |
| a window of 64 MiB | No gain. |
| at most 500 KB unanswered on a connection | 101 to 116%. Rejected: at a round trip of 6 ms that is 0.7 Gbps a connection. |
| **at most four frames more than the shortest queue** | 98%. With acks delayed by 5 ms and a 12 ms window, a 10 Gbps lease is still 100% used. |

A copy outside the lock can be overtaken by a repeat of its frame, and would then land in a block that holds later
bytes. Blocks that are released meanwhile are not used again.

Both sides of the benchmark run about 15% faster once a full collection has let the young generation grow past 4 MB.
An agent that has been idle starts a move with 2 MB, and its rate with that was not measured.

## Six hundred streams

A quarter of `six-hundred` (one link, 20 agents) took 8.1 cores, with 69,000 wake-ups a second in its streams' threads.
The whole site carried a third of its rate on 32 cores. No function stood out. Each JVM has its own copy of the code,
so every wake-up and nearly every method entry misses the caches, and a frame that costs a few microseconds in a loop
cost hundreds.

| the quarter, on a busy machine | cores | wake-ups a second, agents' pumps | rate |
| --- | ---: | ---: | --- |
| a writer, a reader and a receiver for each lane | 8.1 | | short of its leases |
| one selector thread for an agent, and batches to and from the hypervisors | 4.8 | 16,400 | not read |
| the same, sleeping 3 ms between looks (9298a0e) | 5.0 to 5.9 | 7,400 | full |

The sleeps did not pay at 20 agents, whose caches stay warm. At 80 agents on 10 cores a wake-up took 300 µs for two
frames, and the run fell to 30% of its rate. So a source now reads its acks only when its next frames are due (e52f14f).
That is safe, since a late look at an ack only withholds tokens. Crediting the ack from the time of the frame would
not be. Ticks also seemed to cost a hall of fast streams two points of its links (93 to 95% against 95 to 97%, one noisy
run each), so they are used only where a tick saves three wake-ups of different streams (62a1ef8).

| also tried | result |
| --- | --- |
| C1 without profiling | no gain |
| huge pages for the agents | no gain |
| C2 for everything | a third off the pumps, but 2 cores of compiling for 40 agents, and more when moves end; kept for TLS and sockets in busy agents |
| a longer window for slow streams | not built: bursts could then pass the 2% that the `tenants` promise allows |

The whole lab still spends about 160 µs for each frame and its ack, a fifth of that in the link's relay. The aim
was tens.

Steady copying was then not the limit. As 600 moves ended together, CPU doubled and over 100 switchovers were aborted,
even on 28 cores (shrunk by 3, so with faults in the same seconds). Moves that waited for their turn cost more than
moves that copied: the stand-in was asked for pages every 5 ms, each page woke four threads, and one move's urgent poll
polled all 17 of its host. Late switchovers made more moves wait. After ef8b51c the whole site had no abort on 32
cores. On 16 it still had 95.

## The return path

02a9d29 also carried the destination hypervisor's bytes back to the source, because QEMU was to be held
by withholding them. Its driver holds it without any, so 36431ec removed that.

## A stream's timeouts and bounds

| when | what happens |
| --- | --- |
| the lease lapses, or no lane is left | the stream waits, and later goes on from where it was. A stalled lane is reset, so that its queued bytes never arrive |
| a late acknowledgement or timer stalls a lane | it makes up for up to 17 ms, and pays that back a second later |
| a frame is unanswered for 50 ms | the other connections send it again |
| a lane acknowledges nothing for a second | the leader moves its rate to another link |
| a connection fails, or is silent for 3 s | it is reset and dialled again |
| a connection that has carried memory brings nothing for 2.5 s | the destination resets it, so that no answer waits behind a cut |
| a destination wakes from a freeze of over 0.5 s | it resets its connections, and answers nothing that waited |
| a host keeps falling over 15% short of its leases | it is leased only what it carried, unless it then loses the same share, as a host that stalls does. The limit rises while it keeps up, and goes once it carries its old lease, or after 30 idle minutes or a failover. Status names the host once two steps up have failed, unless most busy hosts fall short too. A limit that is not yet borne out goes when tenants prove to have taken the room |

A stream buffers at most 16 MiB plus two round trips, and never over 128 MiB, beside a few
batches for each core. All of an agent's streams share 160 MiB outside its
heap, and 40 MiB of spare blocks. Past that each may still have 1 MiB on its way: a source reads no further
ahead, and a destination resets a connection that brings more. A full frame has 65,000 bytes, or 1.2 ms of a fast lane, up to 2 MiB. A stream has
up to 128 connections, and a host up to 512. An agent pings each scheduler every 2 s, and drops a connection that is
silent for 5 s.
