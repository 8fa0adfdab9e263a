# A drain with no start is acknowledged as the repeat of one that starts in 10 hours

**Open. Found by** a model-run test of b41f9d86 on real processes. Nothing has been built. Class names are those of that release.

**Fault.** `waves drain --host a-1 --start +10h --id change-1` is accepted. `waves drain --host a-1 --id change-1` asks for the drain now. It exits with 0 and the first answer, and nothing moves.
It showed in 2 of 2 runs. A command that differs in its priority instead is refused.

**Promise.** A different command with an id that is taken gets 409. A repeat "must give the same kinds of time (a start, a deadline)" (api, "Failover and retries").

**Cause.** `Details.fingerprint` clears a drain's `start_epoch_ms`. `Details.options` notes whether `evacuate` and `schedule` have a start, but not whether a drain has.

**Right.** Refuse the second command. In the other order, a drain that was asked for later is acknowledged while its guests are already moving.

**Test.** `checks/known/run answers/drain-with-another-start-passes-for-a-repeat`, which is expected to fail.
