# Moving a guest's belongings

**The problem.** `checks/zoo` had six running kinds that stayed behind because of a file or a record that is not one of their writable disks: `isos`, `kernel`,
`same-name`, `luks`, `snapshots-internal` and `snapshot-external`. A disk's copy held what the guest can read, taken from the top node through QEMU's NBD server.
That flattens a chain, drops snapshots and would decrypt. All six now move, and so do the local disks of [shut-off guests](shut-off-vms.md), by the same code.

Facts are of QEMU 10.0.2 and libvirt 11.3 under emulation. Options marked "not built" were only reasoned about.

## Two classes of file

`Belongings` reads the live definition, the stored one, each snapshot's, and the images' headers. It asks QEMU nothing.

| class | which files | how it is copied | at the source |
| --- | --- | --- | --- |
| the guest's own | an image that a next boot or a snapshot would write, an encrypted one, one with internal snapshots, any image above those, and memory files | as a disk of the seed, byte for byte | set aside |
| read-only | ISOs, kernels, and whatever lies beneath the guest's own images | once for each store, by its hash | stays |

The first design made the lower images of an external snapshot read-only files too. But deleting that snapshot commits into them. Two guests with equal lower images would
then have shared one file at the destination, and one's commit would have damaged the other. As disks of the seed they also get its rules for aborts, doubts and setting aside for nothing.

## What the ledger knows

The first design had a hash and a size for each file in the log, and called that its main cost. It turned out to need no new rule. An own file is one more disk of the listing.
A read-only file is not listed by itself: its bytes are added to a disk of its store, because a transfer ends whenever its list of disks changes, and a change of CD would have thrown terabytes of seed away.
A guest with no local disk lists an empty one for its local files to ride with. It lists none for a store, since the ledger would then take that for the store of its disks.

The price is that a plan counts a shared ISO once for each guest. That errs on the safe side.

No bitmap says what the destination holds of such files. So they count as seeded only while the source's latest stream says so. After an attempt or a restart, one short stream asks again.

## A written image, byte for byte

QEMU will not export the file beneath an open qcow2 image, since the export forbids the resizing that the image needs. But it does keep a dirty bitmap on that file's node, which follows the file as it grows.
So the agent reads the file itself, and takes only the bitmap from QEMU. Tables that QEMU has in its cache reach the file when it gives the image up, so the last round has them.

| question | chosen | the other way |
| --- | --- | --- |
| How is the bitmap of a growing file read? | It is copied to an empty node of the file's size, again and again until the file has kept its size for three commands. | Serving the file's own bitmap marks it busy, and QEMU's source asserts that no busy bitmap is resized. A bitmap of guest offsets would need the tables mapped and compared. Neither was built. |
| Who writes the copy? | The agent, with the locks that `qemu-nbd` would take. | `qemu-nbd` cannot lengthen a raw file, and a chain of twenty would need twenty of them. |
| Where does a growing file lie among a stream's positions? | In a span of 2^50 bytes, with a record for its length. | With its real length, each growth would move every later disk and void the checkpoints. |
| What tracks a file that no QEMU writes? | Its inode, length and times, whose hash is part of each checkpoint's name. | A note at the source could outlive what it speaks of. |

QEMU reads an image's tables again when it takes the image over, but its source shows that it **keeps the key** that it found when it opened the file. An attempt that began on a stale seed, and mended it by hashes,
could so run the guest with another master key. An attempt therefore goes on only from a checkpoint that is still valid. Otherwise it fails, and a seed's stream does the check.

A guest that appends to its file without any break holds its rounds up, and so its move. That was accepted, since the growth ends with the disk.

## Read-only files

A stream asks for one file at a time, and the destination gives it to whichever stream has locked the partial copy. So ten guests that need one ISO at once send it once, even to ten hosts of one store.
Each seed holds a hard link to the copy, and a copy with no other link is deleted. That needs no count that could be lost in a crash.

The hash of a qcow2 image leaves out the name of its backing image. Otherwise a template whose header had been rewritten would never match its original, and would cross again with every guest and on the way back.

## Chains

Always keeping chains would have been simplest. It was not built: it sends what the guest has overwritten, gives no references, refuses a guest whose base was replaced under it, and an agent of the first release could take none of those guests.
Only the destination knows whether it has the base, so it decides. The source offers flattened disks with the names and lengths of their backing images, and the destination may ask for chains instead.
That costs one stream, and a second before the next. In `BelongingsIT` a guest on a base of 1 MiB that the destination has sends less than that base.

## A seed through a shutdown

At first every disk of a shut-off guest was an own file. It was listed under its path and copied byte for byte, while a running guest's was listed under its device's name and flattened.
So a mere shutdown and start threw hours of seeding away twice.

| option | outcome |
| --- | --- |
| let the destination ask for the form that it already holds | Not built. It needs the same reader and the same names as the option below, and a new message as well. |
| keep the old seed, and make the file from it at the destination | Not built. It needs twice the space. |
| **one rule for both states** | A shut-off guest's disk gets the alias that libvirt would give it, and is flattened unless `qemu-img info` or the definition shows that this would lose something. A read-only `qemu-nbd` with no lock reads it. |

The reader can return nonsense once the owner has started the guest. But the stamps of the whole chain are part of each checkpoint's name, so that copy is then checked by hashes.
An alias that is predicted wrongly, as a USB disk's is, costs a new seed as before. So does a saved guest's disk that was plugged in only while it ran, and a Nova server's overlay, which stays an overlay while it is shut off.

## Renaming

The first design had the leader pick names. The destination picks them instead, each time that it opens a seed, since only it sees its folder, and nobody else needs the name.
It rewrites the name of the backing image in a header itself, because `qemu-img rebase -u` cannot open an image whose tables are in mid-change, or an encrypted one without its key. That also keeps a source from naming a file of the destination in a header.

A hostile source can still choose the names of new files in the disk folder (`source-names-the-files-of-its-destination`). Closing that would mean renaming every disk on every move, which Nova and bare QEMU do not allow, and which would break owners' scripts for nothing.

## Snapshots' records

libvirt refuses Begin for a domain that has any snapshot.

| option | outcome |
| --- | --- |
| Delete the records before the copy, and keep them in the agent's folder | Not built. A source that died would lose them, and the owner would see none during the copy. |
| Send the guest by monitor commands, as a [paused one](paused-guests.md) is | Not built. It would need a second live switchover, with no job to keep others out. |
| **Skip Begin** | Perform opens the job itself if it is not told that one is open, and does not look at snapshots. The agent makes Begin's other checks, and writes its cookie. |

Between the description and Perform no job keeps the owner out. So the live definition is compared again before the stop, and the records in the pause. The cookie must end in a zero byte, which cost the first run.
The records are defined at the destination before its QEMU starts, parents first, each checked and renamed like the live definition. Dropping the source's copy through a job needs Begin too, so its records are deleted first, once the guest has landed.

## What the trials showed

`checks/belongings` moves nine harder kinds there and back, each with one fault at one of nine steps, and then boots and reverts them.

| faults | trials that passed |
| --- | --- |
| the owner changes the CD, or takes an internal or an external snapshot, at each of six steps | 18 of 18 |
| the destination loses its power, or its agent is killed, at each step | 15 of 15 |
| the source's agent or libvirt is killed, at ten drawn steps | 10 of 10 |
| an agent, a libvirt or the leader is frozen, or the leader or the destination's libvirt is killed: 16 drawn of 63 | 16 of 16 |

Seven more kinds were moved once with no fault, among them four clones that wanted one ISO and one template on one host at once. Read-only files have never been moved between two shared stores, nor to an agent of the first release.

These ran on four cores of a machine whose load average was about 100.
The cut of power ends the processes but keeps unsynced writes, so it does not test the syncs. No pause was timed.

A tester found that a shut-off guest lost a write whose time had been set back, as `rsync --inplace -t` can. I had left the time of the last change out of a file's stamp, because libvirt moves it whenever it gives the file
another owner. It is now in, and such a change costs a check by hashes. Only a copy that is still hidden goes without it, since each seed's link moves it too.

Two failures were the tools' own. QEMU 10.0.2 aborts when it saves a guest's memory into an encrypted qcow2 image, with no move at all. And libvirt names the overlays of a revert by the second, and also by the stem of a CD's name, so two quick reverts collide.
