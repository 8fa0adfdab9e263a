# A group's move back copied in vain

Found by a model-run test of drains. After a member was added, or booted elsewhere, the others were copied and never switched
over.

**Cause.** Each member had a request of its own, which lapsed on any other host.

**Fix.** The request follows its VM, and new members get it. Files that join VMs with opposite requests are refused.

**Test.** `MovesBackTest.itTakesAlongAMemberThatIsAddedOrBootsElsewhere`.
