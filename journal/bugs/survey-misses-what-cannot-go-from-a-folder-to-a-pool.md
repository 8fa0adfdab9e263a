# A survey passes a folder store that moves to a Ceph pool, though an ISO or a qcow2 disk cannot go there

**Open. Found by** a model-run test of b41f9d86 on real processes. Nothing has been built. Class names are those of that release.

**Fault** (wrong answer) `mail` has a raw disk and a cloud-init ISO on nfs-a, whose `moves_to` is the pool ceph-b. Expected: the survey says that nfs-a keeps a file which no move takes along.
Got: "Fits", with no word of `mail` or nfs-a, and the plan counts the ISO's bytes. The guest moves, the ISO stays, and the evacuation ends "Not confirmed", with a rack that never becomes safe. `why` says only "moved".
With `CASE=qcow2` the survey says the same, and the guest is then blocked in the night. Seen in 3 of 3 runs, one with `CASE=qcow2`, and also with a running guest. The control moves nfs-a to a folder, and passes.

**Promise.** The survey reports each problem with a guest or its storage. belongings.md: a file on a store goes along if the guest's disks leave that store. Disks move between a folder and a pool.

**Cause** `ReadOnlyReceiver` silently declines all read-only files if the store is a pool, and `RbdImages.place` refuses what is not raw. Both run only at the destination, once a seed begins. `StayingFiles.storesOf` takes every read-only file for one that moves.

**Right** Let the leader know that a store is a pool. Then name each guest with a read-only file, a qcow2 disk or a snapshot on a store that moves to one. A store that has only block devices should have the same gap.

**Report** A variant of rposudnevskiy/RBDSR#44, a stopped guest's move from NFS to RBD. With raw disks alone that move works.

**Test.** `checks/known/run answers/survey-misses-what-cannot-go-from-a-folder-to-a-pool`, which is expected to fail.
