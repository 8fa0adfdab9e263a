# Revoking a scheduler left connected the agents that it had certified

**Found by** a model-run test of upkeep. An agent could not store its renewal. Its signer was revoked, and 55 s later it was still
connected, and its rack was called safe on its word.

**Cause.** Only a handshake looked at the signer. The check of open connections and streams had only the leaf.

**Fix.** `Revocations.check` judges a whole chain, and serves handshakes, connections and streams.

**Test.** `AgentLinesTest.revokingASchedulerDropsTheAgentsThatItCertified`.

**Cost.** An agent that was renewed since it dialled is dropped too, and dials again with its new certificate. Its own word that it
has been renewed could have spared it that, but a forged agent would say the same.
