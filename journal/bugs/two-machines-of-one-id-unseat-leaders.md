# Two live machines with one id unseated the leader twice a second

**Found by** a model-run test of the fixes to the log. A scheduler was moved while its old machine still ran, and only
one peer had the new address so far. 29 to 49 terms passed in 20 s.

**Cause.** Each peer believed the machine that it reached, and told the other. Each machine then claimed the id anew,
and a claim refuses the present term.

**Fix.** A process claims its id at most once in 30 s, and takes no part meanwhile. To exit instead was rejected: its
unit would start it again, with the same effect. The runbook now says to stop the old machine.

**Test.** `IdentityIT.twoMachinesThatOnePeerEachReachesDoNotKeepTakingTheirIdFromEachOther`.

**Cost.** While the peers disagree there are still two elections every 30 s.
