# A return left VMs in a hall that was no longer a target

**Found by** a model-run test of the fixes to drains. The target hall was replaced, and `return` then ended green without the VM that had gone there.

**Cause.** The VM kept its home, but a return fetched from a further hall only those that a drain had taken there.

**Fix.** It also fetches those that were already owed their way home when files changed the halls, whether they had moved live or cold. They are noted before the halls are swapped, which resets the journeys.

**Test.** `RankedRequestsTest.orBeforeTheyReplacedIt`.

**Cost.** The former target needs its agents and a path home. Without them its VMs are blocked, with the reason.
