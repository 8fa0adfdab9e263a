# Suspicions about guests and their disks

These come from model-run readings of the agent. A name in the second column is a test, or a file in [bugs](bugs).

| suspicion | outcome |
| --- | --- |
| A disk lands under a store that is not mounted. | Fixed: `disk-lands-under-an-unmounted-store`. |
| After an abort, libvirt leaves a copy to an owner that keeps the agent out. | The copy is made anew, and no data is lost: `disk-in-a-subfolder-never-moves`. |
| A forgotten seed that was lent keeps the guest's name. | Run, and kept so, since it may be the newest copy: `aForgottenSeedThatWasLentKeepsTheGuestsNames`. |
| A forgotten seed is known by its number alone. | Fixed: `ShelfTest`. |
| An image that is a link leaves its target. An image that a shut-off domain names is set aside. | Fixed: `image-of-a-shut-off-domain-is-set-aside`. |
| A next boot's disk stays on an emptied store. | Fixed: `disk-of-the-next-boot-stays-on-the-emptied-store`. |
| A row's store is ignored once a disk is listed. | It still counts for the rack: `second-store-hides-the-first`. |
| A disk shrinks and grows between two looks, or gets an internal snapshot in an attempt. | Fixed: `DiskIdentityIT`. A last block that was cut in part is always sent again, which has no test. |
| A seeded guest cannot revert a snapshot. | Fixed for a bare QEMU: `seed-makes-loadvm-revert-only-some-disks`. Under system libvirt, a snapshot of a seeded guest with two disks was taken and reverted, which took its bitmaps, and the guest then moved. |
| A hung store holds up the drop of a copy. | Fixed: `unused-hung-store-keeps-rack-occupied`. |
| A killed `qemu-nbd` leaves unsynced pages. New folders and renames are not synced. | Fixed: `StorageFaultsIT`. |
| A stream ends the export that a backup added to its server. | Showed, and fixed: `anExportThatABackupAddsToTheAgentsServerOutlivesTheStream`. |
| A stuck `qemu-nbd` holds a move, or writes late. | Fixed: `hung-destination-disk-holds-a-move-for-ever`, `paused-image-server-overwrites-newer-writes`. |
| A store has no hard links. | Refused before the seed: `aCopyThatCouldNotBeGivenItsNameIsNotSeeded`. |
| A share that a btrfs hides counts as mounted. | Showed on a made-up table, and fixed: `aShareThatABtrfsHidesDoesNotCount`. |
| With small socket buffers, a frozen agent holds up its guest. | Showed at 96 KiB and below, and fixed: `frozen-agent-holds-up-a-guest-with-small-buffers`. |
| A copy gets `qemu-img`'s defaults. | Fixed: `copy-loses-its-qcow2-options`. |
| A disk that grows just before the stop arrives short. | Fixed: `disk-grown-in-a-move-fails-writes-after-it`. |
| A raw disk with an offset arrives shifted. | Showed, and fixed: the destination checks the size that its QEMU opened. |
| A seed takes a flawed qcow2 disk from its guest. | Fixed: `aFlawWhereTheGuestNeverLooksFailsTheSeedAndLeavesItsDisk`. |
| QEMU before 8.2.3 crashes if an export changes threads. | No such QEMU was run. Those disks are no longer copied: `noDiskIsCopiedFromAQemuThatAnIoThreadCouldCrash`. |
| A seed fills a drive that copies on read. | Fixed: `seed-of-a-copy-on-read-disk-fills-its-source`. |
| A seed stalls a guest behind another disk, or an idle CD. | Fixed but for disks without virtio: `seed-freezes-guest-while-another-disk-stalls`, `agent-freezes-guest-whose-idle-cd-is-on-a-hung-store`. |
| A backup deletes the seed. A device's name silences its host. A deleted socket blocks a guest. | Fixed: `backup-job-deletes-the-seed`, `device-named-as-its-node-silences-its-host`, `deleted-socket-file-blocks-a-guest-for-good`. |
| A bad sector at the source gets a wrong reason. | Showed, and fixed: `aBadSectorAtTheSourceIsCalledAnIoError`. |
| A seed stops a vhost disk under libvirt. | Run under system libvirt with vhost-user, and the guest went on writing. vhost-scsi cannot be run on a kernel with no `/dev/vhost-scsi`. The agent asks only about the queues of two other types. |
| UEFI variables are lost under the other drivers. | Fixed for all: `uefi-variables-written-in-the-copy-are-lost`. |
| One copied disk turns off libvirt's check of the others. | Fixed: `unsafe-flag-lets-an-abort-lock-a-guest-out`. |
| A lost guest's NVRAM is still the template. | Fixed: `lost-guest-is-left-where-its-nvram-never-came`. |
| The sync of an NVRAM fails after the resume. | The guest runs on. Its definition then dropped the variables too early, which is fixed: `variables-are-dropped-before-their-file-is-synced`. |
| libvirt's `auto_shutdown_restore` boots a source's copy. | Showed, and fixed: `libvirt-restores-a-guest-that-has-left`. |
| `libvirt-guests` boots a guest whose LUN or RBD disk has no lock. | No such disk was run, for want of an iSCSI target or a Ceph cluster. The drop-in goes by the label alone, and its test has a guest with no lock at all. |
| The helper that takes shared files ignores a guest's own DAC label. | Fixed: `dead-transient-copy-takes-the-shared-disk`. |
| A new VM inherits an NVRAM. | Fixed: `new-vm-inherits-a-departed-vms-nvram`. |
| A copy overwrites or empties shared main memory. | Fixed: `noCopyIsMadeIntoTheFileInWhichTheGuestRuns`. |
| A deputy gives up or is cut off. A restarted agent passes a silent guest. No resume program runs after a revert. Hooks get real-time priority. | Each showed in a test, and is fixed. |
| A final copy that overruns is drained whole, which passes the pause limit. | One run with a burst of 1.5 GiB held. To break that copy instead can cost the guest a disk. |
| A copy's `<source>` loses `seclabel` and `startupPolicy`. | True, by reading. The copy is a new file, which libvirt must label, and which exists. |
| A guest that was silent before its move gets only one second to answer. | True, by reading. It is then unchecked, and never failed or passed. |
| A hung read at the source holds up a cancel. | Showed, and is open: `hung-read-holds-up-a-cancel`. |
| A disk has no length. A bare guest's kernel is on a store. A next boot needs another bridge. | Each showed, and is fixed: `disk-of-no-length-blocks-its-guest`, `bare-guests-kernel-does-not-count-for-its-rack`, `next-boot-lacks-what-only-its-stored-definition-names`. |
| A `lazy_refcounts` seed stands still after its destination's agent restarts. | It did not in six kills of the servers in a seed of 400 MiB. Each stream went on within 2 s, and the copies were whole. |
| `shared_filesystems` is demanded where `dynamic_ownership` is off. | It is not, if the agent can read `qemu.conf`: `libvirtMustKnowThatADiskWhichStaysIsShared`. |
| `Ownership` ignores a guest's own sVirt label. It, `ImageLocks` and `--delete-all` may go wrong on NFS. | Neither can be run on a kernel without SELinux, AppArmor or NFS. By reading, the helper would leave its own label on a store that keeps labels. |
| An NVDIMM's whole file is synced in the pause. | Not run. By reading it costs attempts, and no data. |
| Indexes and digests read too much, or are made again. References use too many threads or cores. Compression stays off. `resume` leaves the night paused. | Not run. By reading they cost time, and harm no guest. |

## The sweep of file operations

`StorageFaultsIT` fails each open, read, write, sync, listing and change of a name in turn, and cuts the power at each sync. With `-Dwaves.sweep=all` it also fails each `stat`, `statfs`
and close, and cuts the power at each of the former. By default it tries a sample of those. The whole was run once, in about ten minutes. Its one failure was a fault that struck the test's own look at a file, which is now spared.

`AgentTest.hangsUpOnASchedulerThatIsRevoked` once failed to delete its folder, in which the agent was still storing the revocation. It now waits for that file.
