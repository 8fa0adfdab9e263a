# A cold migration needs Glance after its commit

**Symptom.** The source's nova-compute was killed just as a shut-off server landed. After the restart the server stayed in `RESIZE` for good, and its owner could not start it.
No data was lost, and `waves status` said that the move was not recorded. The destination logged `EmptyCatalog` at each try.

**Cause.** Nova's `finish_migration` fills the host's image cache with the originals of the server's kernel, ramdisk and root disk, even where the server's own files exist.
The preparation caches only a backing file. A restarted source repeats the step without the request's token, so the destination could not ask Glance.
It showed only on a host that had never had the image. From Nova's source, a flat root disk would do the same.

**Fix.** The driver skips Nova's creation of images for a server that has landed. The server has the same files as after a live migration, and the driver has just checked its disks.

**Test.** `checks/nova --local off/resumed/source:nova-compute`, whose fresh cloud has no image in the other hall.
