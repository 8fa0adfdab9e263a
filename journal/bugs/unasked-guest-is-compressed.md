# One `compress: yes` compressed every guest that had no row

**Found by** a model-run test of the fix for the size leak. With `compression` unset and one row saying `yes`, a guest
that the cluster had found was compressed, and so was one that later files left out.

**Cause.** The reader turns that setting into a site-wide yes with a no in every other row. A guest with no row got the
site-wide yes.

**Fix.** A guest with no row in the present files is never compressed. A third site-wide setting in the log would have
kept the gain under `compression: true`, but nobody has judged such a guest, and it would be one more state to get
wrong.

**Test.** `LaterFilesTest.onlyAGuestWithARowIsCompressed`.

**Cost.** Found guests go raw under `compression: true` too, until the files list them.
