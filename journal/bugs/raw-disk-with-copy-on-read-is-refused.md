# A raw disk with copy-on-read was refused, and told to become raw

**Found by** a model-run generator of halls. The survey said "its format is copy-on-read".

**Cause.** libvirt gives a raw image no block node of its own, so the filter lay directly on the file. The agent took the last node above the file for the image.

**Fix.** A file that lies directly beneath a filter is a raw image.

**Cost.** None.

**Test.** `ProvedDevicesIT.aRawFileDirectlyBeneathAFilterArrives`.
