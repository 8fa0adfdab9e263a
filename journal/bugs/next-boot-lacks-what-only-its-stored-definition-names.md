# A guest could land where its next boot would fail

**Found by** a model-run reading of the libvirt driver.

**Cause.** Destinations were asked only for the bridges, networks, secrets and files of the live definition. A card or a kernel that had been added with `--config` or `virsh edit` was missed.

**Fix.** The source also asks for those of the stored one, in a survey and at each attempt, if it has them itself (`Needs.ofNextBoot`). A definition that would not boot there either holds nothing up.

**Test.** `LibvirtFitIT.whatOnlyTheNextBootNeedsIsAskedForIfItsSourceHasIt`.

**Cost.** Such a guest has fewer destinations. An edit in mid-copy is still not checked for this.
