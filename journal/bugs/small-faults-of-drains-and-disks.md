# Small faults of drains, paths and disks

**Open. Found by** model-run use on real processes, and by reading. None lost data.

- Fixed: a store's space was not reserved, so all seeds filled it together and none might end whole. `StoreSpace` now opens only those that fit.
- Fixed: `plan` gave 13 h for a preparation of 8.7 on `kestrel-disks`. Nothing knows how a disk compresses before it is read, so it says "at most".
- Fixed: below 15,000 VMs, an urgent drain waited for the plan that was being made. From 1,000 VMs it now gets a side plan meanwhile, which the next
  whole plan takes over (`RegionNightsTest.anUrgentDrainInASmallerCluster…`).
- A rolling drain has no forecast until its first host is back. No true one exists: its end depends on how long the operator keeps each host, which
  may be a minute or a day, and nothing has shown that yet. The copies' time alone would call a late drain punctual. It is a true lower bound, however, and the drain was not called late
  even when its first hosts' copies alone would pass its deadline. It now is (`DrainAnswersTest.aRollingDrainIsLateAtOnce…`), and the manual states the rest as a limit.
- A group with a member in one target hall can only join it there.
- After a source's agent is frozen, `throttle_s` overcounts in the simulator: 8.2 for 2.9.
- `evacuate` of 9,000 VMs took 2.2, 5.2 and 3.2 s on a loaded machine, where f16facc3 took 2.0, 2.4 and 1.7.

## Fixed

The tests are in `DrainAnswersTest` and `HostDrainsTest`.

| fault | rule now |
| --- | --- |
| `drain --resume`, the advice for a blocked guest, also freed cancelled ones | It only undoes a pause. `drain --retry VM` frees one VM and its group, and lifts no pause. The audit no longer lets a resume end a cancel |
| A host that files gave to a paused drain could get guests | A pause holds hosts back only in a drain that rolls. The audit's excuse for it, f36f4c5a, is taken back |
| Drains of one priority ignored their deadlines | The earlier goes first. To put those with no deadline last would starve them for a whole night, so they rank with the night |
| Counters were logged only in an evacuation | They are logged while any VM has a move ahead. Only the last such point is kept, so the night's charts do not grow |
| A `move --back` of a drain's move was in no row of `drains` | It is in `moves-back`, there and in `status` |
| `status` said "4 of 7 VMs moved" and `drains` "1 moved" | Three of the four had come back. `status` now says so |

## Heavy chatter

Where chatter takes over 5% of the links' room, a plain "Fits" now needs `doubt_s` in hand twice, and a nearer deadline is [not known](../not-known.md).
