# One table of what is proved to move

**The problem.** A disk was copied unless some code objected. `Drive.obstacle`, `StoredDrives.MORE_THAN_BYTES`, `IdleFile` and `Belongings` each had a list of refusals, and the lists differed.
Each hour of testing found another kind that none of them named: [a LUN that is passed through](bugs/passed-through-lun-loses-its-writes.md), [an image that librbd encrypts](bugs/encrypted-rbd-image-arrives-in-plain-text.md),
[a base that is a range of a file](bugs/overlay-arrives-over-a-misread-base.md). The list for shut-off guests even refused the first two, and advised a start, which led to the loss.

| option | outcome |
| --- | --- |
| Add each kind to the lists | Not built. The next kind would again be copied unseen. |
| A row for each whole combination of device, format, chain and method | Not built. There are thousands, and nearly all differ in ways that the copy never sees. |
| **A row for each trait, with the ways of copying that it survives** | Built, as `ProvedKinds`. A disk is copied in a way only if all its traits have that way. |

The code that looks at a disk now only lists what it sees. `OpenTraits` lists what QEMU says, and `DefinedTraits` lists every child of a `<disk>` and every attribute and child of its `<source>`, known or not.
The same table chooses between a flattened copy and one that is byte for byte, words the survey's refusal, and decides whether "start the guest" is good advice. The destination asks it once more before it rewrites a `<source>`.

Traits can still be harmless alone and harmful together. `checks/halls` combines them for that reason.

## What is not in the table

| subject | where it is decided | why |
| --- | --- | --- |
| the version of libvirt | `LibvirtRelease`, a need | It depends on both hosts. A part of a firmware's or TPM's definition that is not listed there needs a destination as new as the source. |
| the length of a chain | `DomainMonitor` | The harm is in the question, and so comes before any trait can be read. |
| the label of a `<source>` | dropped, on purpose | A `<seclabel>` is about the old file, and its copy is a new file of another host. |

## Agents of the last release

Their listings do not tell a LUN from a disk, or an encrypted RBD image from a plain one. So the leader withholds whole classes from them, in `UnprovedKinds`.

| option | outcome |
| --- | --- |
| Withhold every disk | Not built. A plain file of a running guest has no known fault, and is the common case. |
| **Withhold by class** | An older source sends no shut-off VM, no device or RBD image, nothing byte for byte, and uses one channel. An older destination takes no belongings. |

Two agents settle between themselves whether a chain is kept, and a kept chain is copied byte for byte. The field that offers chains got a new number, so an older and a newer agent always flatten.
Two older agents would still agree on it. So a guest of an older source with a qcow2 disk and any other open file, which may be its base, waits for a newer destination.

## The leads on running guests that suspected lost data

| lead | result |
| --- | --- |
| Empty pages of a card's ROM keep the destination's bytes on several channels. | It has the cause of [the bug with memory files](bugs/empty-pages-keep-old-data-of-a-memory-file.md), whose fix covers every block of memory. It was not shown by itself. |
| A block device with `device='lun'` loses writes as an iSCSI LUN does. | The table refuses it twice, by its role and by its device. No SCSI device was at hand to show the loss. |
| An older libvirt drops a TPM's `<source>` or an NVRAM's `format`. | Such a guest now needs a libvirt that knows them (`LibvirtReleaseTest`). No hall with two releases of libvirt was run. A shut-off guest's arrival also compares the places of its state. |
| A definition overrules the format in a header, and a kept chain fails in each attempt. | It was so. The destination now writes the definition's format into the header (`Qcow2HeaderIT`). A first fix refused such an image in the survey, which also stopped a shut-off guest that had moved flattened. |
| A snapshot or the next boot names a file that is gone, and the destination has another guest's disk of that name. | It was so. The destination must now lack that file too (`LibvirtFitIT.aDiskThatIsGoneAtItsSourceMayNotBeAnothersAtTheDestination`). |
| A flattened disk loses `startupPolicy`. | It was so. It is kept now, unless the disk goes to a pool, for which libvirt has none (`DefinedTraitsTest`). |
| A write that only librbd's persistent cache holds is missed. | Not tried, since Debian has no package of that plugin. |
| A zoned device's appends and resets pass the bitmaps. | Not tried, since the machine had no such device. |
