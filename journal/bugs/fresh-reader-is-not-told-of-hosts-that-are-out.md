# The event stream's present state had no drains

**Found by** a model-run test of the ledger. Once event 1 was lost, a new reader got no `DRAIN` or `HOST_OUT`, and took a drained host to be in service.

**Cause.** `EventEntries.sum` had only the VMs, blocks and safe racks.

**Fix.** It also reads open drains, their hosts and pauses, open attempts and failed checks from the ledger. No format changes.

**Test.** `PresentStateTest`.

**Cost.** These lines have the time of the read, and not of the event.
