# Checks after a move, and canaries

**The problem.** A guest whose destination had no trunk for its VLAN was reported as moved. It was unreachable, and nothing would have
kept the rest from following.

**Who probes.** The source's agent, before and after. The destination reaches the guest over its own bridge whether or not the trunk
exists, and the schedulers rarely have a route into tenants' networks. The same vantage before and after also means that a guest
which never answered is not blamed on its move.

**Where the result lives.** The source settles its attempt only once it has checked. The open attempt is then the log's record that a
check is awaited, so a new leader knows of it, and a rolling drain does not take the source away early. A source that restarts has lost
what answered before, and does not guess.

**How the harm is bounded.** Three designs were weighed; only the last was built.

| design | why not, or why |
| --- | --- |
| The first three moves of a drain go alone, then all is free | A VLAN whose guests come late meets a dozen switchovers in the ten seconds that a failure takes to show. The links also idle while three guests copy. |
| Three canaries for each network, at admission | It needs a name for a network. A bridge hides tags that the guest sets, and a subnet splits a large VLAN into many. It misses a trunk that only one host lacks. |
| A limit at the stop: guests that await their check, plus those that failed, are at most three | It needs no knowledge of networks, and holds at any time and for any cause. Copies go on meanwhile, so the links stay full. |

The price is a ceiling on switchovers: three for each check's duration. A ping takes milliseconds. A program of 10 s allows 0.3 a second,
where the reference hall needs about 1.2, so its operator must raise `max_failed_checks`. A group that is split never waits, since its
own promise comes first, and a move whose host has failed does not hold its place.
