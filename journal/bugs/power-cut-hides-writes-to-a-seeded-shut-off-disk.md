# After its source's power cut, a shut-off guest arrived with its seed's old data

**Fixed. Found by** a model-run test that cut hosts' power and dropped their unsynced writes, on ext4 and XFS.

**How it showed.** A seeded raw disk was written in place and flushed, and its host lost power. The guest then arrived without that write.

**Cause.** `fdatasync` stores a file's data and not its times. The file came back with new data and exactly its old stamp, which was built to outlast a reboot.

**Fix.** [A file's stamp holds the boot's id](../current-copies.md#files). It costs one check by hashes of each idle file's seed after a reboot of its source, and after the upgrade.

**Test.** `FileStampTest`.
