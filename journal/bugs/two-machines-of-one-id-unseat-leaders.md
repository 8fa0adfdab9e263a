# Two live machines with one id unseated the leader twice a second

**Found by** a model-run test of the fixes to the log. A scheduler was moved while its old machine still ran, and only
one peer had the new address so far. 29 to 49 terms passed in 20 s.

**Cause.** Each peer believed the machine that it reached, and told the other. Each machine then claimed the id anew,
and a claim refuses the present term.

**Fix.** A process claims its id at most once in 30 s, and takes no part meanwhile. To exit instead was rejected: its
unit would start it again, with the same effect. The runbook now says to stop the old machine.

That left two elections every 30 s. Each answer to a poll already said whether the peer reaches another disk under the
poller's id, so `Claims` now makes no claim while half of the peers that answer say so. A longer and longer wait was weighed too,
but it would keep the right machine out long after the wrong one had stopped.

**Test.** `IdentityIT.twoMachinesThatOnePeerEachReachesDoNotKeepTakingTheirIdFromEachOther`, and `ClaimsTest`.

**Cost.** Each machine may claim once before it has polled its peers. Of three schedulers, the old machine may then keep the id until it
is stopped, or its last peer has the new address.
