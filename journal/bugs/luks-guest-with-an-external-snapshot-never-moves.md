# A guest with a LUKS disk and an external snapshot was seeded, but never moved

**Found by** a model-run test of belongings. Each attempt failed with "names a file that has not come".

**Cause.** libvirt calls such an image `raw`, but writes `luks` into the overlay's header. The destination required the two to be equal, so that a header cannot open a raw file in a format that names further files.

**Fix.** A header may state any format that names no further file. Any other format is replaced by the one that the guest's definition gives. `checks/halls` then found a shut-off guest whose LUKS base only a header named. That base is now listed as raw too, as its snapshots' definitions have it.

**Cost.** None.

**Test.** `Qcow2HeaderIT.itFollowsABaseThatLibvirtCallsRaw`.
