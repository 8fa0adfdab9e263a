# A rack was called safe while its store held a running guest's TPM

**Found by** a model-run test under system libvirt.

**Cause.** The agent listed only the paths that a definition spells out. libvirt chooses those of a TPM's state and of memory files, and reads backing files from headers.

**Fix.** It lists libvirt's usual TPM folder, asks QEMU for its memory files, and reads the headers of images that only the next boot would open (`BackingFiles`).

**Tests.** `DomainDisksTest.aTpmWithNoPathIsInLibvirtsFolder`, and the test after it.

**Cost.** Each listing reads the headers of such images.
