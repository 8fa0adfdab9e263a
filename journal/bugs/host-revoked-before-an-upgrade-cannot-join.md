# A host that was revoked before the upgrade must be revoked again before it can join

**Found by** a model-run test of the operator's tools.

**Cause.** The log of de4e641b holds no host's key, nor when it joined. So the upgrade takes every known host to have a key.

**Not changed.** That log is the same for a host that is still revoked and for one that joined again afterwards. To free the first would let any token replace the key of the
second. The refusal comes at once and names the step, and the changelog has it too.
