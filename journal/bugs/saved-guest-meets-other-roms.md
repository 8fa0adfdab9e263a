# A saved guest could not be restored on a host whose option ROMs had other sizes

**Fixed. Found by** a model-run reading of the code.

**Cause.** QEMU sizes a card's ROM by the host's file, and refuses a saved image that has another size. A live move states the old size in the arriving definition, but it learns that size from the running QEMU.

**Fix.** The source reads the sizes of its own ROM files (`SavedRoms`), since it could restore the guest only with those. Where the destination's differ, it states the size in the saved image's definition.
The stored definition is left alone, so the next boot takes the host's own ROM. Reading the sizes from the image itself was not tried, since an image may be compressed in five ways.

**Cost.** The source of a saved guest with a card runs `qemu -L help` once for each attempt. A guest that its source could no longer restore is not mended.

**Test.** `LibvirtShutOffIT.aSavedGuestIsRestoredOnAHostWhoseRomHasAnotherSize`.
