# After the schedulers rebooted, the `resolve` that status offered destroyed a guest's only copy

**Found by** a model-run test of the operator's tools, with a real QEMU. A power cut took the schedulers and the source in a
switchover. The destination held the whole guest, stopped. Status said `Run: waves resolve db`, and that ended it.

**Cause.** The refusal to end an only copy left out every attempt that an era had doubted.

**Fix.** It covers them too. Status says to resume that copy by hand, or to end it, and offers no command.

**Test.** `RestoreTest.resolveIsNeitherOfferedNorTakenWhereItWouldEndTheOnlyCopy`.
