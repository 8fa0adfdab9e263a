# `--delete-all` deleted a kept RBD image that had once been restored

**Found by** a model-run test of Ceph.

**Seen.** A guest moved, fell back to its old image with `rbd trash restore`, and moved again while its agent restarted. `waves disks` listed the image twice, once as kept.
`--delete-all` said that the image stays, and deleted it.

**Cause.** An image has the same id in each of its stays in the trash, and the agent knew a set-aside image by that id alone. So the note of the first stay came back to life.
It did so too if another host or the operator put the image in the trash, whichever VM had used it meanwhile.

**Fix.** Each stay that an agent begins gets its own time of expiry, between 2100 and 2106, which the agent notes first (`TrashEntry`). A note counts only while the trash has that very expiry,
and a deletion asks Ceph for it again. Earlier releases gave every stay the same expiry, so their notes also need a time of deletion that is no later than the note.
A device that is set aside again loses its earlier notes on that host.

| considered | why not |
| --- | --- |
| Drop an id's notes when it is set aside again, or is seen outside the trash | It misses another host's move, and a restore while the agent is down. |
| Note the entry's time of deletion | It is known only after the command, so an agent that died in between would have to guess. |
| Take back an image that the operator has put in the trash again, if it is unwritten | Ceph cannot show that. The header's time misses a minute of writes, and `rbd trash mv` itself renews the object map's. |
| Read the expiries with `rbd trash ls --long` | Built first, in fe7b7b6d. It opens every image in the trash, and failed in a run of `checks/ceph` while another image was being removed. The agent now reads the one stored entry. |

**Cost.** An image that was restored is no longer listed or deleted by `waves`, even if it goes back to the trash unchanged. Two stays share an expiry once in 750,000.

**Tests.** `RbdMovesIT.anImageThatWasRestoredIsNoLongerTheSpareOfItsFirstMove` and `TrashEntryTest`.
