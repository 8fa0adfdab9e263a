# `replicas --replace NEW --with DEAD` said "Done"

**Found by** a model-run test of certificates and replicas, as a lead. It exited with 0, and the dead scheduler stayed a member.

**Cause.** A request whose first id is no member and whose second is one was taken for the repeat of a replacement.

**Fix.** It is a repeat only if that member is running. **Test.** `ReplicasIT.aReplacedSchedulerCanBeRevoked`. **Cost.** A repeat is refused while the new member is down,
and the refusal lists the members.
