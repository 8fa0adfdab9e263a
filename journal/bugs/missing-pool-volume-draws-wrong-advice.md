# A pool's volume that a destination could not find drew the advice to vouch for it

**Seen** on libvirt 11.3, for a pool that the destination lacked, and for a volume that was made after its pool was last refreshed. `survey` advised `&same=`, which cannot help.
At an arrival, libvirt's refusal of the pool counted against the host.

**Fix.** Both are the guest's trouble, and the reason says to start or refresh the pool.

The same run moved ten ordinary guests with no refusal: volumes of `dir` and `iscsi-direct` pools, a backing chain, secrets by UUID and by usage, an iSCSI disk, bridged networks and a filter.
A pool of one name with another folder at each host was refused.

**Test.** `LibvirtFitIT`.
