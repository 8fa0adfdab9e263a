# A guest that was larger than its row overcommitted its host

Found by a model-run test of requests and later files. A host of 8 GiB was given 11.

**Cause.** Room was counted by the inventory alone.

**Fix.** The leader logs for each host the memory that its guests hold beyond their rows, strays included. Admission and
the leader's plan subtract it.

**Test.** `LaterFilesTest.aResidentThatIsLargerThanItsRowTakesItsTrueRoom`, `LaterFilesTest.soDoesAStray`.

**Cost.** A field in `Reconcile` and in the snapshot. The check before an evacuation still goes by the files, so the VM
is shown as blocked only once it is due.
