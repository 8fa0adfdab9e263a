# A guest is not put back if its temporary host is drained twice

**Found by** a model-run test of b41f9d86 on real processes. Class names are those of that release.

**Fault.** `waves drain --host a-1 --put-back` takes `web` to `a-2`. `waves drain --host a-2` moves it on, and `a-2` is later drained again, under the same default name.
When `a-1` is given back, `web` stays away. The answer blames "a later command" that has "moved or cancelled" it, though only drains have. It showed in 2 of 2 runs. If the last drain has another name, `web` returns.

**Promise.** If "a second drain moves the VM on from its temporary host", then "the VM still returns to its first host" (commands, "Putting VMs back").

**Cause.** `HostDrains.put` removes the earlier request of the same name. `PutBacks.isWantedElsewhere` takes a journey whose request is no longer on record for an operator's own move.

**Fix.** A journey notes whether a drain made it, in the new field `Journey.by_drain`. The opposite mistake was there too: an operator's move counted for nothing once its record was forgotten and the VM had moved again. The VM now keeps the last such journey.

**Tests.** `RequestOutcomesTest.aGuestIsPutBackThoughTheDrainThatMovedItOnIsForgotten` and `aGuestIsNotPutBackThoughTheMoveThatPlacedItIsForgotten`.
