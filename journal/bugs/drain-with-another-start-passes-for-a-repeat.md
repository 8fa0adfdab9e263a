# A drain with no start is acknowledged as the repeat of one that starts in 10 hours

**Found by** a model-run test of b41f9d86 on real processes. Class names are those of that release.

**Fault.** `waves drain --host a-1 --start +10h --id change-1` is accepted. `waves drain --host a-1 --id change-1` asks for the drain now. It exits with 0 and the first answer, and nothing moves.
It showed in 2 of 2 runs. A command that differs in its priority instead is refused.

**Promise.** A different command with an id that is taken gets 409. A repeat "must give the same kinds of time (a start, a deadline)" (api, "Failover and retries").

**Cause.** `Details.fingerprint` clears a drain's `start_epoch_ms`. `Details.options` notes whether `evacuate` and `schedule` have a start, but not whether a drain has.

**Fix.** The log notes whether a drain named a start, in the new field `Action.names_start`. To add that to a stored hash would have refused true repeats across an upgrade.

**Tests.** `TargetedMovesTest.aDrainWithNoStartIsNoRepeatOfOneThatHasOne`.
