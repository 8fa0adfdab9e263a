# With no links, `Hall-A` and `hall-a` were two halls

**Found by** a model-run test of the manual. A rack's drain was done, and exited with 0, while a guest ran on the host of the misspelt row.

**Cause.** Halls were checked only against those that links name.

**Fix.** A hall has one spelling, among links and among hosts. So have hosts and stores, which had the same gap.

**Tests.** In `SiteReaderTest`, `aHallIsSpeltInOneWayThoughNoLinkNamesIt` and `twoHostsMayNotDifferOnlyInCase`.
