# A certificate made just after `revoke` was refused

**Found by** a model-run test of the operator's tools. 16 of 50 certificates that a script made straight after revoking
their owner got 401 for good.

**Cause.** X.509 times have whole seconds, so one issued later in the second of the revocation seemed to be from before
it.

**Fix.** The serial number carries the milliseconds. Rounding up would have let in a certificate from just before a
revocation, and waiting for the next second would have slowed every lab.

**Test.** `CredentialsTest.aRevocationTellsApartCertificatesOfOneSecond`.

**Cost.** None. Older certificates are judged as before.
