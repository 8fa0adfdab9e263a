# A disk that was named through a link left its store's rack safe

**Found by** a model-run test of guests.

**How it showed.** The guest moved without its disk, and the rack was called safe.

**Cause.** A file's store was found from the text of its path.

**Fix.** `StoreFolders` follows the links of files and of folders.

**Test.** `DiskServersTest.everyOpenFile…`.

**Cost.** Such a disk is still not copied, so its rack stays occupied.
