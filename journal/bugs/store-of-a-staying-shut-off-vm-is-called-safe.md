# The store of a shut-off VM that stays was called safe

**Found by** a model-run test of shut-off VMs on real libvirt.

**How it showed.** Two hosts defined a VM whose only disk was on a store, so it stayed. The store's rack was called safe. So it was for a namesake, and for a VM that a drain had left for a reboot in the other hall.

**Cause.** Storage was counted only for the definitions that were taken for VMs to move.

**Fix.** Every definition that stays is logged with its storage, and `StayingUsers` counts it, also while its host is off. A VM that is left for a drain gives up only the storage that this drain takes down.

**Cost.** One more list in each host's record. Such a store stays occupied until the VM is started, removed or left.

**Tests.** `StayingDefinitionsTest.aStore…`, and `NewestDataTest`.
