# A deleted server ran on once Nova had archived its row

**Found by** a model-run test of the OpenStack connector. The source's nova-compute was down through the landing, the deletion and the archiving.

**Cause.** The driver needed the row to pass the deletion on, and repeated its failure for ever.

**Fix.** It saves the server with the offer, and has both hosts remove what they have of it by a call that needs no row. An offer that an earlier release
saved lacks the server. It now ends, but the guest of an archived server is then left to the operator.

**Test.** `checks/nova archive`.
