# A deleted VM of a spread group was called staying, and its mate got the wrong advice

**Found by** a model-run test of the ledger's fixes.

**How it showed.** `evacuate` said that a deleted VM would keep the hall from being empty. Another's mate was blocked beside an empty hall, with the advice to add a host.

**Cause.** The planner got such a VM as an ordinary resident with no goal. [Keeping a stopped VM's place](broken-spread-rule-is-not-named.md#keeping-its-place) brought it in.

**Fix.** The plan does not call it staying, and the mate's advice names it and `resolve --gone`.

**Test.** `AbsentVmsTest.noMateTakesTheHostOfASpreadVmThatIsDownForLong` checks the advice. None was added for the list of staying VMs.

**Cost.** The mate stays blocked until the VM is said to be gone, which is meant. The case as it was found wants the mate to move, and so still fails.
