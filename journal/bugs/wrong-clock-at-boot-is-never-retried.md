# A server that started before its clock was set stayed down

**Found by** a model-run test of the operator's tools. With the clock 45 days behind, scheduler and agent exited with 2,
which their units never retry.

**Cause.** Every fault of a certificate counted as bad input.

**Fix.** One that is not valid yet gives exit 1, and the message names the clock.

**Test.** `CredentialsTest.aCertificateFromTheFutureIsTheClocksFaultAndNotBadInput`.

**Cost.** None. A clock that is years ahead still looks like an expired certificate.
