# A large thin disk got no index

**Found by** a model-run test of streams.

**Cause.** An index is a sparse file of 2 GiB for each TiB, and every load read its holes. Entries beyond 16 TiB were
counted but never read, so such an index always seemed damaged.

**Fix.** A load seeks past holes, and no entry is written beyond what an address can name.

**Test.** `IndexTest.theHolesOfAThinDisksIndexAreNotRead`.

**Cost.** None.
