# A revoked scheduler's signer let agents in, under its name in capitals

**Found by** a model-run test of upkeep. A revoked scheduler's signer signed an agent's certificate, and wrote its issuer as
`CN=SCHEDULER-0`. Every scheduler admitted that agent, and then renewed it with a sound signer.

**Cause.** The JDK chains certificates by names without regard to case. The check of revocations took the signer's name from the
leaf's issuer field, which the signer writes itself.

**Fix.** `Issuers.schedulerOf` reads the subject of the signer's own certificate, which the root wrote. Renewals go by the same name.

**Test.** `AgentAuthorityTest.aRevokedSchedulerCannotSignUnderAnotherSpellingOfItsName`.
