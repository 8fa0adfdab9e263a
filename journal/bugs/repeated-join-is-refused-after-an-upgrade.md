# After the schedulers' upgrade, a host's own repeated join was refused

**Found by** a model-run test of [hosts' keys](token-replaces-a-joined-hosts-key.md), which had brought it in. The refusal advised revoking a sound host.

**Cause.** An upgraded log has no key for a host until its agent next starts, and no key matched that.

**Fix.** A join sends the certificates that the host has. While the log has no key, one that is valid and not revoked proves it.

**Test.** `AgentAuthorityTest.heldCertificatesProveAKeyOnlyForTheirOwnHostAndUntilItIsRevoked` covers the proof. Only a trial with both releases covers the join.
