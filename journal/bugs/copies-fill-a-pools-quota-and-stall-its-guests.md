# A seed took a Ceph pool past its quota, and stalled the pool's guests

**Found by** a model-run test of Ceph.

**Seen.** The survey said that a disk of 160 MiB fits a pool whose quota had 80 MiB left. The seed filled the pool, and a guest that no move concerned synced no write in 40 s.

**Cause.** The agent held the quota against the bytes that the pool stores. Ceph holds it against each object's length up to its last written byte: 691 MiB in a pool that stored 13.
A quota of objects and a separate data pool were not read at all. The figures were also up to 25 s old, in which a copy can write gigabytes.

**Fix.** `PoolSpace` takes the nearest of the three limits, as Ceph counts each, in the pool that new images keep their data in. `PoolRoom` counts each object that this host's copies begin as full,
until figures arrive that must include it. A copy that would pass the limit by that count waits for those figures, and is blocked if they confirm it.

**Cost.** One more `rbd` for each reading of the space, and one more `ceph` if the pool has a quota of bytes. A copy with scattered data slows down when it is within 25 s of the pool's last 5%.

**Left.** Hosts do not know of each other's last 25 s. The leader books each seed's data, and the last 5% must cover what scattered writes add to that.

**Tests.** `PoolSpaceTest` and `PoolRoomTest`.
