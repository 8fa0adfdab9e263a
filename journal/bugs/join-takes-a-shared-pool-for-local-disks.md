# A share below the folder of local disks passed for local

**Fixed. Found by** a model-run test of the operator's tools. With a pool mounted at `/var/lib/libvirt/images/pool`, its guests were blocked with "Invalid cross-device link".
With the share mounted on the folder itself after the join, a disk was copied onto the same share, and the original was set aside.

**Cause.** `waves join` looked once at the top folder. From then on the agent went by the path's prefix.

**Fix.** `LocalDisks` asks the table of mounts each time. An image is local only on a kind of file system that one host has alone, or on the file system of a folder that the operator named.
libvirt's default folder never counts as named, since hosts that joined under b41f9d86 have it in the same form either way. The image itself is not touched, so a hung share holds nothing up.

A local disk that is wrongly taken for shared does no harm: the destination cannot prove that it has the same volume, and refuses the guest.

**Test.** `LocalDisksTest`.
