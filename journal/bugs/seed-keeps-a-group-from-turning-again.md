# A seed kept a split group from turning round again

**Found by** `bench/faults`, disks 8500347. A group turned back, and its way back was closed. It stayed split for good, with the links idle.

**Cause.** The member that had stayed had no goal meanwhile, but kept its seed. The dispatcher asked whether any host could take it, and a VM with a seed and nothing to
copy fitted nowhere. So the way on counted as closed too.

**Fix.** Disks count in that question only for a VM that has a goal. The ledger still checks them at admission.

**Test.** `FoundSplitTest.itTurnsRoundAgainThoughTheMemberThatStayedHasASeed`.

**Cost.** None is known.
