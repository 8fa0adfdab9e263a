# A log torn back past its snapshot was never repaired

**Found by** a model-run test of the log. The follower failed the same append five times a second, for good.

**Cause.** The leader sent the entry after the snapshot, which did not follow the torn file's last. Ratis drops only
closed files.

**Fix.** Before Ratis opens the log, its files are dropped if the last should hold the snapshot's last entry and does
not. The snapshot is checked first. The restart rule then repairs the disk.

**Test.** `QuietFaultsIT.aLogThatIsTornBackPastItsSnapshotIsRepaired`.

**Cost.** A start reads up to 2 MiB twice.
