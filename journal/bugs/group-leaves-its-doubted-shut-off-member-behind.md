# A group crossed without a shut-off member whose definition was in doubt

**Found by** a model-run test of [the rule for leftovers](../leftover-definitions.md), on real libvirt.

**How it showed.** Two hosts defined a shut-off member. After an upgrade or a reboot of the schedulers nothing proved which was the newest, and its group moved without it.

**Cause.** A definition in doubt was dropped from its host's listing, so its row was released as if the operator had left the VM.

**Fix.** A member of a declared group keeps its row, with the doubt as its obstacle.

**Cost.** The group waits until the member is started or left, or has one definition.

**Test.** `StayingDefinitionsTest.aMemberWhoseDefinitionIsInDoubt…`.
