# Leads on Ceph that suspected lost data

A model's reading of the code had left these suspicions. A model-run script tried them on two real Ceph 16 clusters, with libvirt and emulated guests. Each ran once before the fixes, and the first four once more after them.

| lead | what happened |
| --- | --- |
| Shut-off guests on two hosts name one RBD image. | **Data was lost.** One guest moved, the image went to the trash, and `--delete-all` deleted it under the other. Now the survey blocks that move and names the other guest, and the image stays. |
| Somebody takes a snapshot of a seed. | No data was lost, but [the guest never moved](bugs/seed-with-a-snapshot-never-clears.md). It now does. |
| A running guest's image is grown with `rbd resize`, and QEMU is not told. | No write was lost. The copy has the size that the guest knows, so the growth must be repeated at the destination. That is unchanged. |
| New images keep their data in another pool. | The copies had that data pool and every write. Its quota blocked the one disk that did not fit. |
| Disks move from a pool to a folder, and back. | A running and a shut-off guest had every write after each move. |

Not tried here:

- A LUN that is passed through as `device='lun'`, or that a guest of another host uses when its old VM's disks are deleted.
- `<disk type='volume'>`, erasure-coded pools, mirrored images, IPv6 monitors, and a power cut of a guest's host.
- A [persistent write-back cache](bugs/rbd-image-with-a-persistent-cache-could-lose-writes.md), which is now refused.
