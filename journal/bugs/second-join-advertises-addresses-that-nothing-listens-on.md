# Joining again with `--advertise` left nothing listening at those addresses

**Found by** a model-run test of the operator's tools. Streams to that host were refused.

**Cause.** The first join stored its default for `--listen`, and the second took that for the operator's choice.

**Fix.** With `--advertise`, an address that is the default gives way to all addresses. Any other is kept.

**Test.** `JoinIT.joiningAgainWithAddressesToAdvertiseListensOnThem`.
