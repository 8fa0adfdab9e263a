# An upgrade replayed another night

Found by a model-run test of upgrades. A newer command line gave files with `needs` to schedulers of 2427b3e. After
their upgrade one VM showed as moved that was not, and its agent destroyed it.

**Cause.** The old leader logged fields that it ignored, and the new replay obeyed them. It dropped an admission, and
since attempts were numbered by counting, all later records hit other VMs.

**Fix.** `Format1` strips from each entry of format 1 the fields that its writer lacked. Leaders now log the id of each
attempt, so one admission that is replayed differently cannot shift the others. Leaders since d6cb82d refuse fields that
they do not know.

**Test.** `EntriesTest.format1IgnoresWhatALaterClientSent`, `EntriesTest.anAttemptHasTheIdThatWasLogged`.

**Cost.** A field in `Admitted`, and a copy of each old entry at replay. A snapshot that d6cb82d took of its own
misreading cannot be mended.
