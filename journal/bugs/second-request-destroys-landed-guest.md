# A second request to Nova destroyed the landed guest and its disk

**Found by** a model-run test of the OpenStack connector. The destination fetched an image for 90 s, and the move was cancelled and asked for again.

**Cause.** The leader took a migration that had been `preparing` for 70 s for lost, reset the server and asked again. The driver offered the first
request under the second booking, as it compared only the destination. The second request then found no domain, and its rollback destroyed the guest.

**Fix.** The leader awaits any migration that its source has. A request's id names its booking, and the driver checks that before the preparation and
before the offer. A superseded migration is not rolled back. [The design](../nova-late-orders.md) has the options and the cost.

**Test.** `NovaTest.mendsNothingUntilTheSourceHasEndedItsMigration`, and `checks/nova --local slow-image`.
