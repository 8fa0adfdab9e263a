# `revoke operator:Lab` exited with 0, and `lab` kept its access

**Found by** a model-run test of the operator's tools, as a lead. **Cause.** Names are exact, and the cluster has no list of users.

**Fix.** The command still revokes what it was given, since such a user may exist. It then exits with 1 if the credentials folder or the hosts have that name only in another case.

**Test.** The test of revoking in `ReplicasIT`. **Cost.** One more read, for an agent.
