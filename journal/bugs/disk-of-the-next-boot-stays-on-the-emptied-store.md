# A disk of the next boot left its store's rack safe

**Found by** a model-run test of guests.

**How it showed.** A disk that `attach-disk --config` had added stayed on the emptied store.

**Cause.** Only the running domain's disks were listed.

**Fix.** The stored definition's count too.

**Test.** `LibvirtFitIT.aDiskOfTheNextBoot…`.

**Cost.** One more call to libvirt for each guest every 2 s.
