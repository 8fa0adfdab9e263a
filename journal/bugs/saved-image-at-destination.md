# A guest landed beside an old saved image of itself

**Found by** a model-run trial of [libvirt's devices](../libvirt-devices.md). The destination already had the domain, shut
off by `virsh managedsave`. The guest landed, with autostart, and libvirt still showed `Managed save: yes`. Its next start
would have restored old memory over newer disks.

**Cause.** The destination checked a definition that it found only for its UUID and autostart.

**Fix.** It refuses the attempt, and names `virsh managedsave-remove`. It does not delete what may be someone's only copy.

**Test.** `LibvirtDriverIT.aDestinationThatHasASavedImageOfTheGuestRefusesIt`.

**Cost.** None.
