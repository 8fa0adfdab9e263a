# Nova's own migration of a raw disk ended in `ERROR`

**Fixed. Found by** a model-run test of the fix for [deleted images](deleted-image-crosses-the-link-outside-the-budget.md), before any release had it. `openstack server migrate` from a host with raw images to one with qcow2 left the server down.

**Cause.** The driver asked whether the arriving disk was a flattened qcow2 image, and Nova converts the disk only afterwards. `qemu-img` failed on the raw file.

**Fix.** A disk that is no qcow2 image is not flattened, and takes Nova's own path.

**Test.** `checks/nova --local raw-disk`, which puts that question to the driver on a raw file.
