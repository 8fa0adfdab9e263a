# An agent with one address for several links put all their budgets on one

**Found by** a model-run review of the fix for a renamed link.

**Cause.** A source picks a link only by the address that it dials, and `*`, or the listening address, stood for any
number of links.

**Fix.** An address that stands for two links leads over neither (`LinkAddresses`). `survey` names the host and the
links, and a move to it fails with the same words. The way on is to advertise an address for each link, or to describe
links that share their routes as one. An agent with nothing but a loopback address is exempt, since it is reached over
no link.

Charging such a stream to every link that it might take would also be safe. It would hold the whole hall to one link's
budget, silently, and against every forecast.

**Test.** `LinkAddressesTest.oneAddressNeverCarriesTwoLinksBudgets`.

**Cost.** A site with several links and such agents must change its options. Two different addresses that are routed
over one link cannot be seen from here.
