# A second copy that was booted during a move was not shown as a stray

**Found by** a seeded test that compares what the leader keeps of its hosts between reads with a fresh reading.

**How it showed.** Somebody booted a VM on a third host while it was migrating. Once the migration had ended, `status` still did not list that guest among the strays, until its host next listed its guests.

**Cause.** A guest whose VM has an open attempt is not yet a stray. `HostCache` looked again only at hosts that already had a stray, a new guest or a paused one.

**Fix.** It looks again at every listed guest that the ledger does not have on that host.

**Test.** `KeptHostFactsTest`.

**Cost.** A few look-ups in each read, for each such guest.
