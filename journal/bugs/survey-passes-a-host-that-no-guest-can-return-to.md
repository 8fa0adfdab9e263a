# `survey` passed a host to which no guest could return

**Found by** a model-run test that followed the manual.

**Seen.** A source had one address for two links. The survey passed, and the return was blocked.

**Cause.** The survey left the hall to be emptied out of that check.

**Fix.** It checks every host. `return` itself does not look.

**Test.** `SurveyCommandTest`.
