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

## Guests that cannot be checked

At first a guest that answered no probe before its move was taken as a pass. It freed its place at once, only its agent's log told of it,
and a missing VLAN could cut off any number. Now the log has three results, and no word at all means unchecked. These were weighed; only the last was built.

| design | why not, or why |
| --- | --- |
| Only say so | It bounds nothing. |
| Count it as failed | Any three guests that drop pings would pause a night. |
| Pause once three of one subnet are unchecked and none has passed | With 30% of guests silent, one subnet in 37 begins so. A night of 200 subnets would nearly always stop. |
| Let two of a subnet go, and block its other silent guests until one passes there | All else moves on, and the first guest that can be checked frees them with no operator. Only a subnet that is wholly silent waits for a word. |

A guest counts on each of its subnets. At first its whole set of them named its network, so 24 silent guests of one /24, each with a /64
of its own, all went. A guest that passes frees only those that have all its subnets, since it may have answered on any one.

A trunk that only some hosts lack is missed
until a guest that can be checked meets it. An unchecked guest is never held itself, so that it can move back.

## Guests with no address, and VLANs of many subnets

A subnet was the only name for a network. So nothing bounded guests with no `ips`, which is what `survey --write-site` writes,
and a VLAN could lose two silent guests in each /24. Only the last two of these were built.

| design | why not, or why |
| --- | --- |
| Name networks by the definition in place of subnets | One pass would speak for all tenants of a bridge whose guests set their own tags. Both bounds now apply. |
| Ask a guest agent for addresses | A tenant would choose what its host probes, and could vouch for a VLAN with an address that is not on it. |
| **The host's ARP table** | It works under both drivers, but only where the host has an address on the guest's VLAN and has spoken with it. |
| **Count all guests that may share a VLAN** | Definitions tell guests apart where they can. Otherwise all count together, but only until a guest of their own subnet passes, so a night with some silent guests does not stop. |

The price is where VLANs are unknown: two guests of wholly silent subnets leave one place, so each further subnet's first guest goes alone,
and one failure then blocks the unproved subnets until `waves resume`. A bridge's name is taken to mean one VLAN on all hosts.

## A check that needs no set-up

Without `--verify` nothing was checked, and nothing said so. A default must work with no `ips`, no route into tenants' networks and no privilege.
It must probe no stranger, and must never stop an evacuation for nothing.

| design | why not, or why |
| --- | --- |
| Make `--verify ping` the default | Every subnet of silent guests would block after two. Under Nova a tenant's address may be another machine's on the host's own network, which would be probed and would give a false pass. |
| Refuse to evacuate without `--verify` | A waiver proves nothing. |
| Count the frames on the destination's tap | Guests on the same host send it frames with or without a trunk. |
| Send raw frames on the guest's VLAN | The agent would need `CAP_NET_RAW` and a port on each tenant's network. |
| **Listen for QEMU's announcement at the source** | QEMU broadcasts each card's MAC when it has loaded a guest, whatever the guest does. The source's bridge then learns that MAC on its uplink, which `bridge fdb` shows to any user. The agent sends nothing, and each guest is proved on its own new host. |
| **Ping only what the ARP table ties to the guest's MAC** | The address is then the guest's own. It also covers Open vSwitch, where the host has an address on the VLAN. |

**When the default fails a guest.** A missing announcement is no proof: a trunk with no native VLAN drops it, and so may a routed fabric. A missing ping is none either,
since the guest may be rebooting. They have no harmless cause in common, so a guest fails only if it had both signs and has lost both, while the source's bridge still has its uplink.
Only such guests count towards the limit of three at the stop, so the others cost no switchovers.

It was weighed to fail a silent guest if the same bridge had heard an earlier guest's announcement. That one may have gone to a host in the same hall, over switches that pass broadcasts
where the link between the halls does not. So that stays the operator's statement, `--verify announcement`.

`NetworkCheckIT` has each case on real bridges, with a real QEMU's announcement.
