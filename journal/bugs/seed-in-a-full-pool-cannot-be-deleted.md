# A seed in a full Ceph pool could not be deleted

**Found by** a model-run test of Ceph.

**Seen.** After `waves prepare --end` the seed stayed, so the pool stayed full and its guests wrote nothing.

**Cause.** Ceph holds back a full pool's writes, and `qemu-nbd` waits for its writes before it ends. The agent waited for that without a limit. A server that was opening its image hung in the same way.
Ceph 16 also removes an image by way of the trash, and in a full pool it cannot create the object that lists the trash.

**Fix.** A server of an RBD image is killed 15 s after its stream has ended, and any server that has not opened its image in 30 s. The seed goes once Ceph has dropped the dead client's watch.
The agent creates the trash's object before it creates a seed.
Ceph renames no image in a full pool either. So an attempt that turns back there deletes its copies, if only the agent has written them, and does not make them a seed again.

**Cost.** If a stream ends early in a stall of over 15 s, the next one waits up to 30 s for that watch.

**Left.** In a namespace of a full pool, every `rbd` command of Ceph 16 waits, even `rbd info`. Nothing can be deleted there until the pool has room.

**Tests.** `RbdMovesIT.aServerThatCannotCloseItsCopyIsKilled` and `aCopyThatTurnsBackInAFullPoolGivesItsSpaceBack`.
