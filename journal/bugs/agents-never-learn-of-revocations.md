# Agents never learned of revocations

**Found by** a model's reading of the manual, which admitted it: a revoked host's key could still open a stream for an
attempt from that host.

**Cause.** Only schedulers had the list.

**Fix.** Schedulers send agents the revoked hosts, on each change and before anything else on a new connection. Both
ends of a lane check it after the handshake and at each read. A check in the trust manager would not do: a resumed TLS
session skips it.

**Test.** `StreamTest.takesNothingMoreFromASourceThatIsRevokedInMidStream`;
`ReplicasIT.aRevokedUserAndHostStayOutAfterAFailoverUntilTheyHaveNewCertificates`.

**Cost.** A field that older agents ignore, and one comparison for each read from a socket. A scheduler's own
certificate still cannot be revoked.
