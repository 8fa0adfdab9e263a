# A new cluster inherited the old one's identity

**Found by** a model-run test of the core. All three schedulers were emptied, but the first was started while the last
old one still ran. The new, empty cluster bore the old founders, so the agents never joined it, and an old disk would
have passed for one of its own.

**Cause.** A blank disk takes a cluster's founders at the first poll, before it holds an entry, and the other blank
disks then took them from it.

**Fix.** A blank disk takes founders only from a peer that has entries. It gives them up if every member answers from a
blank disk and one of them is a stranger. No leader can be elected in between, since the restart rule makes the newest
disk wait for all the others to be its kin.

**Test.** `IdentityIT.disksThatAreEmptiedOneByOneFormAnotherCluster`.

**Cost.** None. The new cluster may keep revocations of the old one, which errs on the safe side.
