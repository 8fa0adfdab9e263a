# Large commands from one client, within its rate, stop every move

**Found by** a model-run test of b41f9d86 on real processes. Class names are those of that release.

**Fault** An evacuation of 40 stand-in guests runs in a cluster of 20,000 more VMs. One client repeats an `exclude` of those 20,000, which changes nothing, over four connections and about 6 times a second.
That is within its 10 commands a second, and each is answered with 200. Expected: guests go on landing. Got: none landed in 45 s. As the commands ended, status showed nothing leased, and said that the moves
wait "for room on the links". They then went on. With two connections, 4 guests landed. With 2 names in each command (`CONTROL=1`), 2,000 names, or one connection, over 30 did.
It showed in 3 of 3 runs.

**Promise.** A flooding client delays no migration. api.md itself says "To act on many VMs, name them all in one command". Every admitted move is to end.

**Cause** `Turns` counts a command as one, whatever it costs. Each heavy command holds the `StopGate` from `Leader.submit` until it has committed, so commands that overlap never let the gate open.
And `DecisionQueue.decidedAside` begins the next heavy command at once, so `Prover.submit` keeps sending bare proofs, and no new allowance is logged.

**Fix.** `HeavyCommandQueue` runs them one at a time, by user, with a break after each second of them while moves are open. See [clients' shares](../client-shares.md). Status does not name the cause, since the moves no longer stand still.

**Cost.** During an evacuation, a user's heavy command can wait 4 to 8 s behind that user's earlier ones.

**Test.** `HeavyCommandQueueTest`, and `checks/saturate`. In the case above, 32 guests now land in the 45 s.
