# A shut-off guest with a backing image on a store made the hall "not fit"

**Fixed. Found by** a model-run test of shut-off guests.

**How it showed.** The survey said that the base image would stay behind. With `--anyway` the guest moved intact.

**Cause.** The leader subtracts the images of each listed disk from the guest's files on the store. A shut-off guest's flattened disk was listed without its chain.

**Fix.** It is listed with its chain, as a running guest's is.

**Cost.** None.

**Tests.** `LibvirtImagesIT.aShutOffDiskOnAStoreIsListedWithItsChain`.
