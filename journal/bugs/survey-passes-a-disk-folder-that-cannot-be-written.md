# `survey` said "Fits" though no destination could write its disk folder

**Found by** a model-run trial of the Debian package, whose `/var/lib/libvirt/images` is root's. Every local disk was blocked in the night.

**Cause.** An agent listed a folder if it could read its file system's size.

**Fix.** The listing says if the agent may not write the folder, or its hidden one. The plan keeps disks off such a destination, and blocks the disks of such a source, which must set the old image aside there.
A subfolder that a destination's agent may not write is a [held claim](survey-misses-fixed-console-ports.md).

**Test.** `KnownToTheLeaderTest.aSurveyNamesADiskFolderThatAgentsMayNotWrite`.
