# One destination whose stream port is firewalled stopped the night

**Found by** a model-run test of the links. A destination's agent was connected, but its stream port dropped every SYN.
Two moves bound for it took turns at the link's whole room, which carried nothing. No attempt was aborted.

**Cause.** A stalled lane is avoided for 1 s, and only then did its move count as stalled. So the 45 s after which it is
given up never added up, and each new try got its whole rate. Behind cached counters, those stalls were also taken for
outages of the link, so tenants were overrated and blamed. So were lanes that were merely answered 0.5 s late.

**Fix.** A move whose lanes stall, with none answered for 3 s, is *unanswered* (`Answers`) until one is answered, or none
has stalled for 5 s. It tries again on a trickle with no throttle, status calls it stalled, and the 45 s run on. A stall
counts as an outage only if its lane carries nothing more, and its move has been answered before.

Trickles are given out of turn, up to a tenth of the links. Given in turn, they starved, the state lapsed, and each such
move wasted a second of the whole room after every switchover. They also showed that a mean was scaled up for an outage
without its margin for error, which left tenants 1.5% short. The margin is now scaled too.

With six such hosts, five VMs then went from one to the next for good: they are the emptiest, and only the last failure
was remembered. A VM now avoids every destination on which it has failed, while there is another.

**Test.** `RoomNightsTest.aDestinationThatNoStreamReachesHoldsUpOnlyItsOwnVms`. Without the fix, 18 and 19 of 24 VMs are
left after 100 s.

**Cost.** After a longer cut, a move gets its rate back only once its trickle is answered. A cut of 45 s that the counters
do not show now aborts the moves that it meets, as the manual says. An outage that only new moves meet is not left out of
the tenants' mean. Each VM finds a walled destination out for itself, and holds a stream of its source meanwhile.
