# A found guest kept the site's old limits

Found by a model-run test of requests and later files. Later files forbade throttling, and it was throttled by 95%.

**Cause.** The site's limits were copied into its record when it was found.

**Fix.** A guest that no files have listed follows the site's limits. One whose row was dropped follows them where it
had the site's and they get stricter, since the log cannot tell whether its row stated them.

**Test.** `LaterFilesTest.aVmWithoutARowFollowsTheSitesLimits`.

**Cost.** A field in `VmState`. It is a rule of log format 3.
