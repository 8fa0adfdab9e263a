# A moved scheduler failed every client that verified it

**Found by** a model-run test of the operator's tools. After the runbook's recipe, curl and Prometheus refused the
scheduler at its new address.

**Cause.** Its certificate named the old address. The recipe said to keep it, and `certs` only asked whether the file
existed.

**Fix.** `certs` renews a scheduler's certificate that lacks its address, keeping the names that it had, and the recipe
runs it before the start.

**Test.** `CredentialsTest.aSchedulerThatHasMovedGetsItsNewAddressNamedBesideTheOld`.

**Cost.** `certs` can now replace a file. A running scheduler reads it only at its next start.
