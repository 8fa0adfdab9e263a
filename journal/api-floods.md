# A client that floods the API

## The problem

In a model-run stress test, 64 readers and 16 writers that never waited left the links idle for 37 s of 60. The API limited only how many requests were in hand at once, for all callers together.
Eighty clients stayed within most of those limits, and so got all that the leader could give. With the clients on cores of their own, that was about 130 commands and 270 reads a second, and half as many guests landed.

## Options

| option | verdict |
| --- | --- |
| Fewer requests in hand for each client | Even one connection that never waits sends commands as fast as they commit. And reads that wait together for listings share one snapshot, so to limit them saves nothing. Not built. |
| Charge each client for the time that its requests take | Most of that time is a wait for a commit or a listing, so a stalled log would put every client in debt. Not built. |
| Guava's `RateLimiter` | Its burst is fixed at a second, and it starts with none, so a short script would be slowed. |
| **A rate for each client, with a burst and a short queue** | Chosen: 50 reads and 10 commands a second, and 32 MiB a second of answers. The page and `status --watch` need a few reads a second, and one command can name 100,000 VMs. No other rates were tried. |

Four details matter as much as the rates:

- A refusal is held back for a second. A client that ignores `Retry-After` would otherwise get thousands of refusals a second.
- The likeliest flood is an operator's own script, with the operator's certificate and address, and that operator must still be able to pause. So a connection that asks again at once may queue for only 0.5 s, and any other for 3 s.
- One client could hold all four places for listings by reading slowly. Each quota now has a reserve for clients that hold no place.
- Requests ran on virtual threads, as the agents' connections do, and those are not preempted. By reading, a few long answers could take every carrier of a small scheduler. Requests now have platform threads.

## Result

An evacuation of 76 stand-in guests on real processes, on six cores, with the flood on two others for 60 s. The commits took turns three times, each beside a run with no flood. The four details were not measured apart.

| | 6fdf9746 | 5ff8478b |
| --- | --- | --- |
| link time lost beyond the run with no flood, s (aim: 3) | 11.8, 9.2, 12.5 | 0.6, 0.3, 0.2 |
| guests that landed, of 59 or 60 with no flood | 31, 37, 33 | 60, 60, 60 |
| longest pause, ms | 290, 210, 270 | 80, 80, 80 |
| the flood's commands that were logged | 7,552, 8,366, 8,329 | 579, 579, 576 |
| slowest answer to two operators with the flood's own certificate and address, s | 0.5, 0.3, 0.5 | 1.0, 0.6, 1.0 |

The last row is the price: those operators queue behind their own flood, and 3 of their 232 requests got a 429. A script that sends a command for each VM is also slower. These runs' records were not audited.

With the clients and the whole lab on four crowded cores, the new code still landed only one guest in 30 s. That run was already slow before its flood began, so it shows only that pacing cannot make up for a lack of CPU.
