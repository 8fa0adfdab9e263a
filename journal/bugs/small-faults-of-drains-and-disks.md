# Small faults of drains, paths and disks

**Open. Found by** model-run use on real processes, and by reading. None lost data.

- If the schedulers are wiped in a move with disks, its copies keep the guest's names at the destination, and block that VM until they are removed.
- A local disk that is only in a guest's stored definition blocks its VM, with misleading advice about `libvirt-allowed`.
- An idle seed reads "seeded" although its destination has filled up, or has a file in the way.
- `disk_mb_s` does not pace hash checks.
- Fixed: a store's space was not reserved, so all seeds filled it together and none might end whole. `StoreSpace` now opens only those that fit.
- Fixed: `plan` gave 13 h for a preparation of 8.7 on `kestrel-disks`. Nothing knows how a disk compresses before it is read, so it says "at most".
- Drains of one priority take turns, whatever their deadlines. One that is asked while a whole plan is being made waits for it.
- Counters are logged only in an evacuation, so a new leader with none gives other drains half the budget.
- A rolling drain has no forecast until its first host is back. `drain --resume`, the advice for a blocked guest, also frees cancelled ones.
- A group with a member in one target hall can only join it there.
- A `move --back` that no host can take is accepted, and `drains` does not show it as blocked. After moves back, `status` and `drains` count differently.
- After a source's agent is frozen, `throttle_s` overcounts in the simulator: 8.2 for 2.9.
- `evacuate` of 9,000 VMs took 2.2, 5.2 and 3.2 s on a loaded machine, where f16facc3 took 2.0, 2.4 and 1.7.
