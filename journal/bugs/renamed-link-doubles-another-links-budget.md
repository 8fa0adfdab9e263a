# A renamed link sent its budget over another link

**Found by** a model-run test of the links. With `link-1` renamed in the files only, `link-2` carried 9.9 Gbps on a
budget of 7, and `survey` found nothing wrong.

**Cause.** Any name that an agent did not advertise fell back to its `*`.

**Fix.** `LinkAddresses` is the one rule for grants, path checks and status. Where an agent names a link that the files
lack, and two links or more are left to `*`, those have no address. `survey` and status name the host and the links.

**Test.** `LinkAddressesTest`.

**Cost.** Such a host takes no guest over those links until the names agree. The rule now covers
[any address that two links share](one-address-carries-several-budgets.md).
