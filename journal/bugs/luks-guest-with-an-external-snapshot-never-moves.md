# A guest with a LUKS disk and an external snapshot was seeded, but never moved

**Found by** a model-run test of belongings. Each attempt failed with "names a file that has not come".

**Cause.** libvirt calls such an image `raw`, but writes `luks` into the overlay's header. The destination required the two to be equal, so that a header cannot open a raw file in a format that names further files.

**Fix.** A header may state any format that names no further file. For any other disagreement the source's listing has an obstacle, so the survey names the guest.

**Cost.** None.

**Test.** `Qcow2HeaderIT.itFollowsABaseThatLibvirtCallsRaw`.
