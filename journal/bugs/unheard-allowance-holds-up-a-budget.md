# A budget of 0 was never acknowledged, though every host was up

**Found by** a model-run lab that set budgets to 0 and back while the halls were cut apart now and then. One `budget` got
503 for a minute, until its client gave up, and no host was silent.

**Cause.** The leader had given a waiting move an allowance, and taken it back, while the source could not hear it. An
allowance is freed by figures that follow the grant. A source that has no lane takes no figures, so it never was. Until
that move started, it also kept those bytes of the budget from the others.

**Fix.** A source with no lane, and none since its last figures, says that they still hold under each later grant. That
replaces two narrower rules, for a new leader and for lanes that the source had closed itself.

**Test.** `LinkLimitsTest.aBudgetComesInForceThoughASourceNeverHeardOfItsAllowance`.

**Cost.** A few bytes in the report of each waiting move. An agent that is not upgraded still has the bug.
