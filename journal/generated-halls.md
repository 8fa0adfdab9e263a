# Generated halls

## The problem

The zoo has one guest of each kind that somebody thought of, and all of them moved. Model-run tests of b41f9d86 then found guests that were killed or lost their
disks. Each needed two or three ordinary things at once, such as a clone, on another host, of an image on a store that is emptied. There are too many such
combinations to write by hand, so `checks/halls` draws them from a seed. [The index of the checks](../checks/README.md#generated-halls) says what it draws.

## Choices

| question | choice | why |
| --- | --- | --- |
| one hall for each combination, or many in one | many | Four libvirt daemons, five JVMs and the surveys cost about as much for one family as for twelve. Each family has its own random numbers and file names, so `--only` repeats it alone. |
| what a guest is compared with | its own bytes at the source, after its owner's acts | A model of every act would have to copy what QEMU does on a trim or a resize. A snapshot is compared with the disks as they were when it was taken. |
| how snapshots are read between the steps | `qemu-img convert`, through the chain that the snapshot's definition gives | A revert would change the guest. Reverts come once, at the end. |
| when an attempt is cancelled or aborted | when the destination's libvirt has answered the call that gives it the guest | These guests move within a second or two, so a timer would mostly miss. |
| how the check's own mistakes are told from the product's | `--control` does the same acts and checks with no agent | See below. |

## What it finds on b41f9d86

| run | families | failed | the bug |
| --- | ---: | ---: | --- |
| `--seed 1 --families 40`, as the generator was at 4e14cca1 | 40 | 2 | `move-deletes-the-base-of-another-hosts-clone` |
| | | 1 | `template-stays-on-the-store-that-is-emptied` |
| | | 3 | `luks-guest-with-an-external-snapshot-never-moves` |
| | | 4 | an overlay on a store, over a local image, which was not known |
| `--seed 300`, at 73f9186f, with `--having` aimed at the two bugs | 6 | 1 | `snapshot-during-a-seed-kills-the-guest` (`--only 62100`) |
| | | 1 | `raw-disk-that-shrank-and-grew-arrives-with-old-data` (`--only 49371`) |

So 40 families that were not aimed showed three known bugs. The two of the aimed run need a certain order of acts, which is rare: to find six families with such an order took about 90,000 draws.
No run showed `cancel-deletes-the-base-of-a-clone-that-has-moved` or `base-is-set-aside-while-its-clone-is-in-a-switchover`. Both need one guest to be held in mid-move while another
finishes, and the check cannot do that. Its chains are too short for the bugs of long chains.

## What it found that was not known

None of the three harms a guest. Each was repeated in a small hall that was written by hand, and did not show there without its trigger.

- A guest whose overlay is on a store, over a local backing image, did not move, and the survey was often silent. The manual refuses such a guest only if the store stays, and says that the survey names it.
- A shut-off guest did not move if it had written a qcow2 header, with a backing file's name, at the start of a raw disk. The source read that header, and asked the destination for the file.
- A raw disk with libvirt's `copy_on_read` was refused as being of the format "copy-on-read".

## Speed

On four cores of a shared machine, with the halls' folders in memory:

| run | time |
| --- | --- |
| 12 families, alone | 140 s |
| 20 families, alone | 230 s |
| two halls of 20 at once | 380 s |
| two halls of 40 at once, with Java's optimizing compiler | 710 to 740 s |

500 families therefore take 80 to 95 minutes on four cores, and no run of that size has been made. Halls of 20 are no slower for each family than larger ones, since a source's agent and
its libvirt work for each seeded guest for as long as the hall lasts.

At first, about half of the time of the check's own commands went on starting `virsh`, at about 20 ms a call. It now keeps `virsh` shells open. To make a LUKS image takes seconds whatever
its `iter-time`, so each hall makes one of each format, and copies it.

## Wrong guesses

- **A guest that the survey does not name was overlooked.** On crowded cores a guest went unnamed that the survey did name when its family ran alone. A survey can end with no word from a host, and says so.
  The check now repeats such a survey. The first row of the table above is from before that change, so it may count a guest that a second survey would have named.
- **A blocked guest stays still.** One moved while it was being compared, probably because the image that it lacked had arrived with another guest. The check now cancels blocked guests first.
- **Any act is safe on a paused guest.** With no agent, QEMU 10 died when a paused guest was written to after a snapshot with external memory. The generator no longer draws that.
  And a snapshot that followed a `blockpull` on a paused guest read otherwise than the disk had, probably since `qemu-img` saw stale tables. So the check flushes such a guest after each act.
