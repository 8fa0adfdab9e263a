# A store's `read_mb_s: 0` lifted its limit

**Found by** a model-run test of the manual. Seeding read the store at 860 MB/s.

**Cause.** 0 stood for "not stated".

**Fix.** `site.yaml` may not say 0, as a host's `disk_mb_s` may not. No disk could ever leave such a store, and `pause` is the way to
keep off one for a time.

**Test.** `SiteReaderTest.aStoresLimitOfZeroIsRefused`.
