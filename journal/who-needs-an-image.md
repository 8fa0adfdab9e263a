# Who needs an image

**Problem.** Model-run tests of linked clones lost data in five ways, all in plain use. Four pieces of code each decided whether an image was in use, and they disagreed:

| reader | decided on | did not see |
| --- | --- | --- |
| `LibvirtHost.disksOfOthers` | setting aside, names at a destination | the chains beneath snapshots, saved images, and any domain that was busy |
| `LibvirtHost.definedDisks` | deleting | snapshots, and the name that an image had before it was set aside |
| `DiskWriters` | two writers | running guests, stores, hard links |
| nobody | taking a lent copy back | everything |

None looked at another host, and each took an empty list for a proof.

**Decision.** `DomainImages` reads what each domain needs, and turns whatever it cannot read into a doubt about that domain. `ImageUsage` alone gives the verdict: used, free or unknown.
For a store, the leader puts the question to every host (`ImagePolls`), and judges the hosts that it cannot ask by the log (`UnaskedHosts`).

## Asking other hosts

| option | outcome |
| --- | --- |
| Go by the leader's last listings | Not built. A listing is up to 20 s old, and a clone takes less to define. It also lacks the chains of snapshots. |
| Have all hosts list anew, and add the images to the listing | Not built. A host that takes 5 s to list counts as silent, so the reading would have to run beside the listing, and a large host would always be "unknown". Each poll would also send every guest again. |
| Have each agent keep a file of its uses on the store | Not built. It would outlast a silent host, but a Ceph pool or a volume group has no shared folder, and nothing would show that the file is current. |
| **A question of its own, which the leader passes on** | Built. It names each image by its store and its name within that, and each host follows that name to its own file. So two mount points, links and bind mounts all match. |

A poll takes all the questions that have gathered, and the leader leaves 1 ms for each host between polls. On three hosts, 0.2 s passed from the end of the source's QEMU to the verdict. No poll has been timed on a large site.

## When the answer is "unknown"

Settling a move waits 3 s at most. The image then keeps its name, its note says that it waits, and the agent asks again every 2 s, also after a restart. An image that somebody writes meanwhile is left, or kept.

"Used" is final. Asking again would free the base once its last clone has gone, but by then the operator may have been told that it stays, and may keep it as a template.

A silent host is a doubt unless it was declared off, or this leader has heard it without the store. That is the rule by which a store is called safe to power off. Excusing the hosts that hold no VM would spare
a `resolve --host-off`, but a clone may be defined while an agent is down.

Two decisions go by known users alone, because waiting would be the greater danger or would let one broken domain stop a host:

- A free name is given to an arriving copy. Nothing is replaced or deleted by that.
- An aborted attempt takes the guest's name from its half-made copy, unless another guest is known to rest on it.

A deletion does not move an image back when it finds a guest that names the old path. That guest may be a new one whose disk has yet to be made, and would start on another VM's data.

## Two writers

The listings already had each guest's movable disks, from agents of any release, so the leader compares those (`SharedDisks`), and puts an obstacle on the disk. The survey and the planner then need no new rule,
and a disk that stays on its store blocks nothing. The source checks its own host again as each stream opens.

The manual had promised that a running guest moves though another domain names its disk, with the original left in place. That split the disk just as silently, so it is refused now too.

## Wrong guesses

- The first version read the notes of lent copies in every store for each verdict. `DiskIdentityIT.aStoreThatTheGuestDoesNotUseIsNotTouched` showed that one failing store then stopped moves on all others.
  Only the question whether a file may serve as a template reads them now, and only in that file's store.
- The leader first asked only the hosts whose agents had the store, and judged the rest by the paths in their listings. A model-run test lost three bases to a host that only mounted it ([the bug](bugs/host-without-the-store-option-loses-its-clones-base.md)).
- Comparing inodes everywhere seemed simplest. But a seed's hidden name and its guest's disk are one inode, so no seed could have been deleted. Renaming goes by directory entries, and only writing goes by inodes.

## Leads that were tried

Each came from a model-run reading of the code that moves belongings, and suspected lost data. They were run on real libvirt hosts at 8960ee47, except where the table says otherwise.

| lead | result |
| --- | --- |
| An old snapshot names a disk that another running guest has now. | The survey named both guests. Now it [names only the one with the snapshot](bugs/snapshot-counts-as-a-second-writer.md). |
| The destination keeps a snapshot or a checkpoint that the source lacks. | It showed, and is [fixed](bugs/stale-records-join-an-arriving-guest.md). |
| A snapshot names a file that has gone at the source, and is another guest's at the destination. | The survey names the guest, and it stays. |
| A shut-off clone names its disk by a pool that is not active. | Its base stays in place. |
| An arriving guest is given the image of one that is leaving, between that one's stop and the setting aside. | The window could not be hit from outside. `ImageUsageTest.anImageThatIsAboutToBeSetAsideIsNoTemplate` shows that it is closed. |
| Two shut-off domains name one disk by two hard links. | The survey names both, and neither moves. |
| A power cut drops unsynced writes, or the store is real NFS. | Not tried. An image whose host has rebooted since its move began is now marked as kept, since its times may have been undone. |
