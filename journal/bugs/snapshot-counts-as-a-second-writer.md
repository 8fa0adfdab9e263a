# A snapshot counted as a second writer

**Fixed. Found by** a model-run test of the fix for [two writers](two-domains-on-one-store-disk-get-a-copy-each.md), which had caused it.

**How it showed.** Two guests that had got their overlays on one template from `snapshot-create-as --disk-only` were blocked for good. So was a guest whose data disk an old snapshot of another named.

**Cause.** A snapshot's record names the image that was active then as writable, and that was taken for a present writer.

**Fix.** Such an image is marked as one that only snapshots name. It blocks no other guest, and is still no template for an arriving one. Its own guest is blocked only while another really writes it.

**Cost.** `GuestDisk` has a new field.

**Tests.** `SharedDisksTest.aSnapshotIsNoWriterButCannotTakeADiskThatAnotherGuestWrites`, and `ImageUsageTest.theBaseOfASnapshotIsItsGuestsOwnThoughThatDoesNotWriteIt`.
