# Bytes that a cut held landed long after the budget was lowered

**Found by** a model-run check of the clients' record. The halls were cut apart for 14 s in mid-copy, and the budget was
lowered meanwhile. As the cut healed, the destination's last answers arrived on a budget of 0. If the source's agent was
also frozen, so did its whole queue: 83 MB on a budget of 12.5 MB/s. The outside check's `lowered-budget` once saw such a
reply, 3.12 s after the acknowledgement.

**Cause.** A budget was acknowledged when it was logged, though only the host that sent a byte can drop it.

**Fix.** Leases still follow a budget at once, but its answer waits until it is in force (`LoweredBudgets`):

- The allowances that are still out on the link must fit in it.
- Under 5% of the link, where replies matter too, each destination must then have reset the link's connections, and
  said so.

Until then `budget`, and files that lower a budget, get a 503 that names the hosts, and status warns. A repeat asks again,
of any leader, since allowances are logged.

**What else was tried or weighed.**

- A destination resets a connection that is silent for 2.5 s. That stays, but a frozen one cannot, and it missed
  connections that had carried no memory. With a frozen source, 80 MB still landed in the lab.
- Refusing the budget would leave every other source on the higher one.
- `TCP_USER_TIMEOUT` would have a frozen source's kernel drop its queue, and the leader could then count on time. That
  fails where a proxy or a WAN optimiser acknowledges bytes and holds them, as the lab's relay does.
- Acknowledging once the attempt is aborted, or once the destination has reset, needs no word from a frozen source. But a
  reset is not acknowledged, and a cut can outlast any wait, so neither shows that its queue is gone.
- A 202 would pass for success with `curl -f`. The API already says to repeat after a 503.

**Tests.** `LinkLimitsTest.aBudgetIsNotAcknowledgedWhileASilentSourceMayLandMore` and
`aBudgetOfNothingIsNotAcknowledgedWhileASilentDestinationMayHoldAReply`; `RepliesTest` holds a reply behind a cut. The
simulator used to drop a dead agent's bytes 2.9 s after each new budget, to keep `budget` true. It no longer does.

A few bytes were once reported after an acknowledged budget of 0, with no record kept. That did not repeat. Five labs set a
link's budget to 0 for 4 to 6 s, 117 times in all. Four of them cut the halls apart at random, and three also froze agents and
schedulers. No byte arrived, either way, later than 20 ms after an acknowledgement. A sixth found
[a budget that was never acknowledged](unheard-allowance-holds-up-a-budget.md).

**Cost.** A budget that is smaller than what is on its way is answered after a report or two, and while such a host is
silent, not until it is back or declared off. A small budget also resets handshakes on other links, which are dialled
again after 0.2 s. Grants have a new field, which older agents ignore: their replies are not dropped.

**After a move.** A destination that had settled a move kept its connections for 0.4 s, and was not asked. If it froze just then, with
that link cut, one confirmation of 23 bytes could still land. It now resets them before it reports, unless another guest that came over the same links
waits to resume there. That move is unsettled, so the host is asked, and the order reaches the lingering connections too. The last member of a group on each
host thus pays for the closing. `RepliesTest.aDestinationThatIsThroughWithItsLastMoveKeepsNoConnection` shows it.

**The finder's script** kept the source frozen until the budget was acknowledged, which is what the fix forbids, so its set-up failed.
`checks/cases/bytes-land-after-lowered-budget.py` wakes the source by a timer, at the same time as before, and judges the same seconds.
It passed again after [the change to allowances](short-cut-lands-two-allowances.md), with the source frozen, and with a budget of 0, after which no byte landed either way.
