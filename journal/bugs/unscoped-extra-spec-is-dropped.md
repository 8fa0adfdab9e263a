# A flavor's tie to an aggregate was dropped if its key had no scope

**Found by** a model-run test of the files and imports. With `ssd=true` on a flavor and an aggregate, servers were
planned outside the aggregate.

**Cause.** `ExtraSpecs.needs` kept only scoped keys and required traits, and said nothing of the rest.

**Fix.** An unscoped key that some aggregate has is a need. Every property of a used flavor or of an aggregate that
became no rule is named, so forbidden traits, tenant filters and CPU policies no longer vanish.

**Test.** `ImportCommandTest.aKeyWithNoScopeTiesAServerToItsAggregateAndOtherPropertiesAreNamed`.

**Cost.** Two more notes.
