# With no `--id`, a drain for now still passes for the repeat of a scheduled one

**Found by** a model-run test of the fixes to requests, on real processes. It showed in 2 of 2 runs of 1b6828a9.

**Fault.** `drain --host a-7 --start +10h`, then `drain --host a-7 --priority 10`. It exits with 0 and says only "drain a-7 was asked for already". The drain stays scheduled, and the answer does not mention the start. By the code, any other named start is refused, with the advice to use `--resume`.

**Promise.** commands.md does say that a repeat changes only the priority and two options. But 15891209 took "A drain with no start is acknowledged as the repeat of a scheduled one" off the known issues, and mended only the case with the same `--id`.

**Cause.** `DrainCommands.requireSameStart` passes `startEpochMs == 0`, and the repeat's reply lacks the `getPaused()` note.

**Fix.** The answer to a repeat names the start, or any other pause. A repeat with no start is still accepted, since that is how a `--when-empty` program is attached again.

**Test.** `RequestOutcomesTest.aRepeatWithNoStartIsToldOfTheStart`.
