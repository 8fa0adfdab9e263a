# What became of the leads on shut-off guests

Model-run tests and readings left these leads, which suspected lost data or a harmed guest.

| lead | how it was tried | result |
| --- | --- | --- |
| An older libvirt at the destination drops a TPM's `<source>`. | A real move from libvirt 11.3 to 9.0. | The stored definition no longer led to the state, so the destination [refused the guest](bugs/shut-off-guest-loses-its-uefi-variables-under-libvirt-9.md). |
| The same for an NVRAM's `format`. | Not run. | The same check compares the format. |
| An arrival can boot on the variables that an earlier guest of its name has left, under libvirt 9.0. | A real move from 9.0. | The source now sets its unnamed file aside, and a destination removes a stale one. Only the first was seen. |
| A rename in the switchover leaves the guest barred for good. | `LibvirtShutOffIT`. | [Fixed](bugs/renamed-shut-off-guest-stays-barred.md) for an attempt that is aborted. After a commit the renamed definition stays barred at the source, and the guest arrives under its old name. |
| Two arrivals with one NVRAM path can both pass. | Read only. | The path was released before the definition that holds it was stored. It is now released after that. No test shows the race. |
| A mount or `kpartx` on a device takes no lock. | `ImageHoldsIT`, with an exclusive open in the mount's place. | [The guest now waits](bugs/shut-off-guest-moves-while-its-disk-is-being-written.md). |
| A write to a mapped page that is already dirty moves no time. | Read only. | Each stream now [flushes the files first](current-copies.md#files). No test shows it. |
| NFS caches the times of a base image that another host changes. | Not tried. | Such a change during the attempt could be missed. It would damage the guest's overlay with no move too. |
| Locks keep no other host out on NFS with `nolock`. | Not tried. | The source itself is now kept out by [the block](launch-block.md). Other hosts are not. |
| After a crash, a guest's last writes are only in librbd's persistent cache. | Not tried. | The image would move without them. |
| A new cluster size after `prepare` does not reach the copy. | Not tried. | The guest reads the same bytes, so it suspects no loss. |
| Saved images that arrive together each pass the check for room alone. | Not tried. | They could fill the destination's file system, which would fail their attempts. |
