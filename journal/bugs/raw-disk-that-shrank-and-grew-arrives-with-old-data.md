# A raw disk that shrank and grew during its seed arrived with the data that was cut off

**Found by** a model-run test of belongings.

**Cause.** QEMU records nothing when a disk shrinks. A flattened disk had a bit on its last block to show that, but a file that is copied byte for byte had none. A comment said that what is cut off a file is not in use, which is true only of qcow2.

**Fix.** Every tracked node gets that bit. Its loss has the seed checked by hashes.

**Cost.** None.

**Test.** `TrackedImageIT.aRawFileThatShrankAndGrewIsChecked`.
