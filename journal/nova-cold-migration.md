# Paused and shut-off servers under Nova

**Problem.** A hall under Nova did not end up empty. Paused servers were refused, and shut-off ones kept their racks from being safe until an operator
migrated them with Nova, which copies their disks over SSH outside every budget.

**Paused servers** needed little. Nova migrates them live, and the agent could already move a paused guest. The leader's reset of a lost request can only
call a server active, so it now pauses the server again afterwards.

**Shut-off servers.** Nova refuses to migrate them live. The leader asks for a cold migration to the booked host, and the driver turns that into an offer.
The attempt is the one that moves a shut-off guest under plain libvirt, with its bars, seed and commit. Only Nova's part is new.
The other options below were judged from Nova's source, and were not built.

| question | chosen | also considered |
| --- | --- | --- |
| Where does the driver step in? | In place of the source's `_resize_instance`, before Nova has changed anything there | In `copy_image`. Nova has by then renamed the server's folder, and at a restart it reverts the migration by itself, which could undo a commit |
| Who runs the last steps? | The driver, one by one, and again after any failure | Nova's `finish_resize` and `confirm_resize`. Any error in them puts the server in `ERROR` and frees its room, and they cannot be repeated |
| When is it confirmed? | At once after the commit. The server never shows `VERIFY_RESIZE` | By the leader, through the API. In between, the owner could revert. Nova would delete the new disks, and the old ones are set aside |
| Who brings a disk's backing image? | The destination's Nova, before the offer. The agents compare it by content | The agent, as a read-only belonging. It would have to write in Nova's cache, which removes files under names that it does not know |
| Who ends a request that Nova has lost? | The source's driver, once the booking is withdrawn | The leader. Its only call makes a server active, and Nova would reuse the open record for the next cold migration |
| May the owner start it under the offer? | No. Nova's task gives a 409, as in any migration | Clearing the task. Nova would then also accept a resize or a shelving while the migration holds the server's room |

A cold offer is an empty file. A guest can stop or start between Nova's request and the attempt, so the agent gives up an offer of the wrong kind, and the VM is booked again.

**Refused.** Cinder volumes would have to be attached anew, and the lab has no Cinder. Nova reads a TPM's key with its owner's token whenever it defines the server.
Each host formats its own backing files for ephemeral and swap disks, with a random UUID, so an overlay from another host would rest on the wrong bytes.

**Found on the way.**

- Since 7c31c4d5, [every move of a local disk under Nova was blocked](bugs/novas-own-folder-blocks-local-disks.md).
- The check of RBD pools covered only servers whose disks are in Ceph. One whose disks are files could go to a host with `images_type = rbd`, which would
  have made it a fresh disk at its next start. The destination now refuses it.

The trials are in [the record of `checks/nova`](runs/nova.md).
