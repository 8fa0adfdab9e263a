# An RBD image that librbd encrypts arrived decrypted

**Found by** a model-run test of Ceph. The new image had no LUKS header, and the new definition no `<encryption>`.

**Cause.** The agent went by QEMU's flag `encrypted`, which is not set when librbd decrypts. The destination then replaced the whole `<source>`, with the `<encryption>` in it.

**Fix.** Every element of a disk's live and stored definitions is looked up in [the table of proved kinds](../proved-kinds.md) before a seed reads the disk. The destination asks the same table before it replaces a `<source>`.

**Cost.** None. The manual already said that such an image stays.

**Test.** `DefinedTraitsTest`.
