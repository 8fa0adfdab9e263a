# After a mistyped address, `replicas --replace` failed for good

**Found by** a model-run test of the log. Each repeat with the right address timed out.

**Cause.** Ratis keeps the first address that it is given for an id.

**Fix.** `AppendLinks` replaces a changed address, and so do the polls. An id that has left the cluster no longer takes
its address from the cluster file.

**Test.** `QuietFaultsIT.aReplacementIsRepeatedWithItsAddressMended`.

**Cost.** None.
