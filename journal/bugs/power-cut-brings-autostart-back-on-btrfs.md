# After a power cut, a source on btrfs autostarted a guest that had moved

**Fixed. Found by** a model-run test that cut hosts' power and dropped their unsynced writes.

**How it showed.** The source lost power as the guest resumed at its destination, booted, and started a second copy.

**Cause.** libvirt does not sync the removal of an autostart link. The agent had it store the definition once more, whose sync commits the whole journal of ext4 and XFS. btrfs logs only the synced file.
Nothing synced the folder after an undefine either, so a power cut could bring a moved guest's definition back.

**Fix.** The source syncs the two folders in place of that second store, and both hosts sync them before they report an attempt settled. An agent that may not read the folders does as before.

**Cost.** In the pause of a guest with autostart, two syncs of folders replace one call to libvirt and its sync.

**Test.** `LibvirtDriverIT.aSourceSyncsItsAutostartFolderBeforeItsDestinationCanConfirm`.
