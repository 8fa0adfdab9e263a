# A spread rule that a tenant's boot breaks was not named

**Fixed.** dns-1 stayed down for longer than the two minutes for which it keeps its place, dns-2 moved onto its host, and dns-1 was
booted there again. On real processes status then said a green "Done", though both members of the spread group shared one host.

No wait can prevent that, so the verdict has a caveat for it (`BrokenSpreads`). It is no doubt, since the hall is empty all the same.
It names only pairs of which one was moved and neither is due: a site's own old breaches would make every night amber, and a VM
that is due leaves its mate anyway. A scan of every VM for each status was not tried, since status reads only the records that changed.
