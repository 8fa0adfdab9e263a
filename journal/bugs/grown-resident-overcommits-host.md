# A guest that was larger than its row overcommitted its host

Found by a model-run test of requests and later files. A host of 8 GiB was given 11.

**Cause.** Room was counted by the inventory alone.

**Fix.** The leader logs for each host the memory that its guests hold beyond their rows, strays included. Admission and
the leader's plan subtract it.

**Test.** `LaterFilesTest.aResidentThatIsLargerThanItsRowTakesItsTrueRoom`, `LaterFilesTest.soDoesAStray`.

**Cost.** A field in `Reconcile` and in the snapshot, and `excess` in the API's measurements, by which `survey`
and the check before an evacuation count it too.
