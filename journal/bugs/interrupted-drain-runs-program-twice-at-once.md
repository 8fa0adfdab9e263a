# After Ctrl-C, a repeated drain ran the program twice at once

**Found by** a model-run test of the commands. The program ignored the signal, as one that writes firmware does. The repeat ran a second,
gave the host back, and moved a guest onto it while the first still worked.

**Cause.** Only `flock` held the lock, and the signal ended it.

**Fix.** The shell that holds the lock outlasts those signals, and the program and all that it starts hold it too. See
[a program's runs](../program-runs.md).

**Test.** `LocalRunTest.aRunLastsUntilAllThatItStartedHasEndedIfItWasCutShort`.
