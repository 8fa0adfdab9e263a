# Moving a shut-off or saved guest, on its two hosts

**The problem.** A hall was not empty while it held a shut-off or saved libvirt guest, and `checks/zoo` counted five of its 23 kinds left behind for that.
No QEMU holds such a guest, so nothing keeps its owner from starting it, and no migration stream carries its NVRAM, its TPM's state or its saved memory.
[Shut-off VMs](shut-off-vms.md) has the scheduler's half. All that follows was run on libvirt 11.3 and emulated QEMU 10.0.2.

## No second protocol

The move is an ordinary attempt, carried out by a second `Hypervisor` that the driver offers (`ShutOffMover`). So the live driver has no case for it, and
to a live attempt a definition is still no guest.

| step | what the hosts do |
| --- | --- |
| receive | The destination makes the checks of a live arrival, and stores the whole definition behind a bar, with its autostart. |
| copy | The NVRAM, the TPM's state and the saved image cross in the attempt's stream, beside the disks. The owner can still start the guest. |
| stop | The source bars its definition, syncs that, and only then looks. If the guest has run or was edited, the attempt fails. Otherwise the stream ends with a SHA-256 of its content. |
| confirm | The destination has synced every file, and has labelled the definition as whole. |
| resume | The destination syncs a label that says the guest may have run, and then lifts its bar. After an abort the source lifts its own. |
| settle | The source undefines the domain. It never does so earlier, since libvirt deletes the TPM's state of a guest that stops while it is undefined. |

`model/shut_off.pml` was written first. It holds in 0.9 million states and 8 s, and fails if any of ten rules is left out. It found one that the design lacked:
after a restored log forgets a commit, an edit that the owner made at the destination would be dropped. Such a definition is now kept as a file.

An edit during the copy could have been sent at the stop, as in a live move. Failing the attempt is simpler, checks the new definition in full, and costs little, since the disks' copies stay.

## The bar

| option | result |
| --- | --- |
| undefine the source | It can destroy the TPM's state, and loses autostart. |
| the `Fence` of live arrivals, a firmware file that cannot exist | It needs a read and a redefinition, and an edit between the two is lost. The model's `BAR_BY_REDEFINING` shows that. |
| attach a virtio disk whose file cannot exist | One call, so no edit is lost. But the disk takes a PCI slot, for which libvirt may add a controller that would stay. Not tried. |
| **attach such a disk on the SD bus** | It needs no address. The definitions of a `pc` and a `q35` guest were the same, byte for byte, after it was detached. A start fails before QEMU is launched. |

The path of that file states the attempt and the host's role, so the bar alone tells any later agent whose it is, even after a power cut.

## The fence of a saved image

libvirt restores a saved guest from the definition in its image, so the bar does not stop it. `virsh managedsave-define` changes that definition, but allows no new device.

| option | result |
| --- | --- |
| ask for a QEMU capability that does not exist | It looked best, since the start fails at once. But it fails so early that libvirt leaves the image's definition in the place of the stored one. A test that tried a start at the destination then found the domain changed. |
| point a disk at a missing file | The real source must be kept elsewhere, and an optional CD would be dropped and not fail. Not tried. |
| **give QEMU an option that does not exist** | QEMU ends before it opens a file, libvirt clears up, and the image stays. After the fence was lifted the image was the same, byte for byte. |

A refused start makes the domain look active for a moment, so every look waits for a start that is under way.

## Writing in libvirt's folders

The agent is unprivileged, and may only read the folders of NVRAMs, TPMs and saved images.

| option | why not |
| --- | --- |
| put the files in the disk folder, and name them in the definition | A host with only shared storage has no such folder, backups would no longer find them, and a saved image has no path in a definition. |
| have libvirt copy a file as a helper domain's NVRAM template | It needs a second copy of a saved image on the way, makes no folder, and would run after the stop. |
| **upload it as a volume of a transient storage pool** | The bytes go straight to their place. It needs libvirt's storage driver, which the usual packages install. |

## Arriving as saved

libvirt sets a domain's "Managed save" flag only when it saves the domain, and when the daemon starts. With the image alone in place, a start would restore it, but `virsh dominfo` would
deny that. To restore the guest paused and save it again would take its memory and open its disks.
So the destination saves an empty stand-in of 16 MiB under the guest's name, with no disk and a processor that never runs, and writes the real image over that one.
The stand-in shows in the domain's log and events, and libvirt's hooks run for it.

A launch under the guest's name sits badly with "a shut-off guest is never started", so a way without one was looked for again. libvirt's source sets the flag in those two places only,
and the disassembled driver of 11.3 writes it nowhere else.

| option | result |
| --- | --- |
| put the image in place, and accept the wrong flag | Tried by hand, and **it corrupts a disk**. `virsh managedsave-remove` succeeded and removed nothing. A revert to an offline snapshot, which libvirt refuses for a saved guest, went through. The next start restored the old memory over the reverted disk, which lacked a write that the guest had made. |
| have the daemon reload | The flag stayed off. |
| save the stand-in under another name, and rename it | libvirt refuses to rename a saved domain. It would still be a launch, only better hidden. |
| restart the daemon | The agent may not, and a restart kills every live migration that is arriving there. |
| **the stand-in** | It stays. A check that counts launches by name sees one for each attempt, which `checks/zoo` excuses. |

## Getting around the bar

The bar is part of the definition, so `virsh define` from the owner's own file removes it, and so does a revert to a snapshot. A start after the source was `READY` then left two guests.

| option | result |
| --- | --- |
| hold a libvirt job on the domain, by beginning an offline migration | Not tried. libvirt refuses that for a domain with snapshots, which is half of the problem. |
| rename the images at the switchover | Not tried. It would outlast the agent, but every abort would cost a check by hashes, and a forgotten attempt would leave a guest without its disks. |
| lock shared images too | Not built. The destination could not start the guest until the source's agent had heard of the landing. And an owner can define a guest with shared disks on its old host at any time after the move, so it would close nothing. |
| **take QEMU's own locks on the images that stay behind** | Any QEMU or `qemu-img` is refused, whatever the definition says. Reads are forbidden too, since a revert to an external snapshot runs the guest on a new overlay. That lock is left out for an image that another guest already reads. |

The same step finds a program that has an image open for writing, such as a forgotten `qemu-nbd`, whose cached writes would have missed the copy.

## An edit at the undefine

libvirt has no conditional undefine, so an edit between the agent's last look and that call was confirmed to the owner and then lost. Watching the definition's file with inotify would only have
narrowed the gap. But libvirt stores an edit by writing `NAME.xml.new` and renaming that, so the agent has a folder of that name made for the moment, and the edit fails. If a later libvirt
names its draft otherwise, the old gap comes back and nothing else breaks. A new agent removes any such folder.

## What the trials found

`checks/shut-off-guests` made 143 trials on a crowded machine, and 121 passed. The other 22 were faults of that new check, which are mended:

- In 20, a guest had an internal snapshot and then an external one. libvirt cannot revert to both in that order, even with no move. The two kinds are now apart.
- In 2, the check read the bar as one of the guest's disks. A saved guest can rightly be started while its stored definition is barred and its image is not.

A later tester found that a file which is overwritten with its old size and time, as by `cp -p`, passed for unchanged. A seeded disk then arrived with its old content. The stamps of a guest's own images, its NVRAM, its TPM's state and its saved image
now hold the time of the last change too. Two shut-off domains with one local disk each moved with a copy of their own, and now stay.

An independent run, with cuts from the leader and acts that get around the bar added, found one real fault. A saved guest's fence was lifted before its bar. A destination that lost power between the two
had a guest that looked barred and could be restored, so it was neither barred again nor dropped after `resolve` had given the guest back to its source. The fence now goes last, and the model's `FENCE_LIFTED_FIRST` fails.

That run drew from 198 trials, and was stopped after about 125. One other failed, in which a UEFI guest that had arrived intact did not boot within 80 s while a Ceph cluster was starting on the same four cores. Its files then booted by hand in under 10 s.

## What is left

- Two domains that name one local disk by different paths still get a copy each, unless one of them runs.
- An owner could get around the bar if the guest had no local file, or while no agent held the locks. [A block of all launches](launch-block.md) now stops that.
- A revert to an external snapshot after the commit succeeds at the source, though the guest cannot start there. The guest arrives as it was before, and the reverted definition is kept as a file.
- A change of autostart between the last look and the undefine is lost, since it is a link and not part of the definition's file.
- A saved image crosses in the attempt, so `prepare` does not copy it ahead, and a failed attempt sends it again.
- A power cut in these checks ends every process and wipes `/run`, but loses no unsynced write. Only the model covers that.
