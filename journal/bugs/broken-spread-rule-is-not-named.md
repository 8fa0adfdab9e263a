# A spread rule that a tenant's boot breaks was not named

**Fixed.** dns-1 stayed down for longer than the two minutes for which it keeps its place, dns-2 moved onto its host, and dns-1 was
booted there again. On real processes status then said a green "Done", though both members of the spread group shared one host.

A tenant can boot a guest anywhere, so the verdict has a caveat for it (`BrokenSpreads`). It is no doubt, since the hall is empty all the same.
It names only pairs of which one was moved and neither is due: a site's own old breaches would make every night amber, and a VM
that is due leaves its mate anyway. A scan of every VM for each status was not tried, since status reads only the records that changed.

## Keeping its place

The move itself can be prevented. A stopped VM now keeps the rest of its spread group off its last host, or rack, until the operator or its cloud says that it is gone, its host is declared off, or the files drop it.
That blocks no mate which could have moved had it gone on running. It keeps no memory after the two minutes, since most such VMs were deleted.

A model-run test then found that the plan called such a VM staying, and that a blocked mate's advice was to add a host. The plan now leaves it out, and the advice names it and `resolve --gone`.
`AbsentVmsTest.noMateTakesTheHostOfASpreadVmThatIsDownForLong` and `AbsenceTest` show the rule.

The same wait was tried for declared groups. In 28 of seeds 1 to 100, which all pass without it, the night then failed its audit: a deleted member held its running mates in a hall that was to lose power, with nobody there to say
that it was gone. That was not kept. A group is not split by a member that does not run, and the member follows once it does.
`AbsentVmsTest.noGroupLeavesAMemberThatIsDownForLong` is expected to fail.
