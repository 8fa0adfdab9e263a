# The parts of `checks/nova`

The whole takes about four hours. **It has never been run in one go on one cloud.** Failures come first in each table.

## Every part, on four clouds side by side

All 217 parts ran within 85 minutes, with emulated guests. **Six failed, and 211 passed.** Four clouds shared eight cores of a machine whose 32 cores had a load of 100 to 260.
The parts kept their order and their kind of disks. The two long lists of faults were each split between two clouds, and after a failure the rest of its list went on in a fresh cloud.
Fixes came in as the run went on, so no single commit ran every part. Only `forgotten-disks` ran on the last fix.

| part | code | failure | afterwards |
| --- | --- | --- | --- |
| `--local forgotten-disks` | 16e6c5fd | **A running guest's QEMU crashed** on its source, before the part's fault. [Two samples of its writes had overlapped](../bugs/overlapping-samples-crash-a-guest.md). Nova ignored the stop because a migration had begun, and still called the server `ACTIVE` six minutes later. The leader kept asking for live migrations, and the agent refused each | The crash is fixed in 5cf55c32, on which the part passed, alone in a fresh cloud. The blocked server is **open** |
| `--local off/resumed/source:nova-compute` | b41f9d86 | The server stayed in `RESIZE` for good, since [Nova's last step asked Glance without a token](../bugs/cold-migration-needs-glance-after-its-commit.md) | Fixed in 511bd000. It passed on 16e6c5fd, as the first move of a fresh cloud |
| `--local start-in-move` | b41f9d86 | At its first step, `move` was refused with ["is no longer running"](../bugs/restarting-server-is-said-to-have-ended.md), while Nova was defining the server anew | The words are fixed in 16e6c5fd. The refusal is **open**. A second run passed all eight steps, which shows only that it won the race |
| `evacuate-to-destination` | b41f9d86, with the driver of 511bd000 | Nova's evacuation had not ended after 90 s. The port that the dead source's migration had prepared came up 1 s before Nova began to wait for it, so Nova dropped that event and kept the new guest paused | **Open**, and not repeated. The driver might unplug that port where it deletes the inactive binding. That was not tried |
| `link-time` | 16e6c5fd | The link was idle for 6.2% of 576 s, against a limit of 5%. Nearly all of it was the 34 s before the first byte. The load was about 140 | **Open**, and not repeated |
| `--local refused-cold` | b41f9d86, with the driver of 511bd000 | The check was wrong. Only root could write the folder that it made, so the agent refused the seed, and Nova was never asked. Why it had passed before was not traced | [The check is changed](../changed-checkers.md), and passed on 16e6c5fd |

| parts that passed | code |
| --- | --- |
| the last 13 of the 73 faults, and the twelve from `late-switch` to `rolling` | b41f9d86 |
| the six from `early-restart` to `late-claim` | b41f9d86 |
| `--local`: the first 4 and the last 46 of the 90 faults for idle servers | b41f9d86 |
| `--local`: the 39 faults from `off/landed/source:nova-compute` to `off/preparing/destination:libvirtd` | b41f9d86, with 34d829a9 and 511bd000 |
| the first 60 of the 73 faults | b41f9d86, with the driver of 511bd000 |
| `--local`: `forced-start`, `unpause-in-move`, `cancel-cold`, `rbd-destination` and `delete-cold` | the same |
| `forced-move`, `shared-user`, `outliving-port`, `slow-preparation`, `evacuate-after-landing`, `rebooted-pins` and `disabled-claim` | the same |
| `--local`: the six from `slow-image` to `late-rollback`; both of neighbours; `two-cephs` | 16e6c5fd |
| `queued-claim`, `forgotten-offer` and `foreign-budget`, whose known bug showed | 16e6c5fd |
| `--local`: a fault in the copy, and the six parts of `--short` | 16e6c5fd |

`late-switch` and `dead-switch` took over six minutes each, and their guest did not answer for about five. After its freeze, Neutron's switch agent waited 300 s for an OpenFlow reply.
`waves status` said that the port was down. In the two evacuations, the link carried at most 327 Mbps of 700.

[The room of shut-off servers](../bugs/plan-gives-a-shut-off-server-no-room.md) was tried once on a real cloud, on 16e6c5fd, by a script that is not part of the check. Placement had 384 MB on one host of the other hall
and 100 MB on the other, and two shut-off servers of 256 MB were asked to move. One moved, and `waves hosts` counted it once. The other was blocked with "no room left for its 256 MiB", and Nova had no migration for it.

## With paused and shut-off servers

Each part ran once, with emulated guests, on four cores of a machine whose 32 cores had a load of 90 to 160. The rows down to the first `--short`, but for `cancel` and `abort`, ran before a shut-off
guest's disk could be flattened. Of the 90 faults for idle servers, only those named here were run. Of the older parts, only those of `--short` were repeated.

| parts | result |
| --- | --- |
| `--local`, at its first move | **blocked**: [the agent was said not to be able to write Nova's folder](../bugs/novas-own-folder-blocks-local-disks.md). It went on after that fix |
| `cancel` and `abort`, on the cloud that `--short` had left | **stuck**, and stopped. After a rolling drain, `move --back` sends a guest to its earlier host in the same hall, and `abort` waits for the other hall. The whole check never has that order. Both moves committed before they were called off, so neither part showed anything |
| `--local`, a shut-off server: the leader killed at `copying` and `landed`; the source's nova-compute at `stopped` and `recording`; the destination's at `preparing` and `recording`; the source's agent at `stopped`; the destination's at `resumed` | passed. With the destination's nova-compute killed, a move took 80 to 140 s |
| `--local`, a paused server: the source's agent killed at `copying`, and the leader at `landed` | passed |
| `--local`: the seven from `start-in-move` to `delete-cold` | passed |
| `--short`, whose `rolling` then moved both idle servers too | passed |
| `two-cephs`, and then a shut-off server on RBD with its source's nova-compute killed at `recording` | passed. The first start of that cloud **failed**, since Placement found no room for its servers in pools of 4 GiB. The lab now overcommits them |
| `--local`: `forced-start`, the destination's libvirtd killed at a shut-off server's `stopped`, and `hall` | passed. The link carried at most 317 Mbps of 700 |
| `--local`, by an independent tester: RabbitMQ killed at a shut-off server's `asked` and `recording`, and at a paused one's `landed`; the conductor at `preparing`; each libvirtd once | passed |
| `--short` as it now is | passed, in 315 s after the cloud's start. It was not timed beside the earlier check. The idle servers boot beside the others, add two moves to `hall`, and are deleted before `rolling` |

## Before that

Its clouds ran side by side, up to four on five cores.

| parts | code | result |
| --- | --- | --- |
| `link-time` | ba73ec23 | **failed**: the link was idle for 6.7% of 507 s, against a limit of 5%. Nearly all of it was the 33 s before the first byte, of which Nova took 22 to prepare the first guests. CI was running on the same cores. It was not repeated, and [an earlier run](earlier-figures.md) had 4.3% |
| `dead-destination`, after `restore-before-abort` | before its fix | **stuck**, and stopped: [a guest was not booted](../bugs/restored-guest-is-recorded-as-stopped.md) |
| `--local stalled-rollback` | 5e545fe8 | **failed**: [its guest stayed blocked](../bugs/passing-failure-keeps-a-vm-off-its-destination.md) |
| the first `neighbours-rollback` | | **stuck**, and stopped. It cut c3's power, which left a copy under the disk's name in a folder that both agents take for local. c4 replaces no file. The part now stops only nova-compute |
| all 73 faults, and the twelve nights from `late-switch` to `rolling` | d139423a, with [the fix for ports](../bugs/rollback-leaves-a-port-at-the-destination.md) | passed in one cloud. They were not repeated on later fixes |
| the six from `early-restart` to `late-claim`; the eight from `forced-move` to `disabled-claim`, with `outliving-port` | with the fix for the power state | passed |
| `--local`: a fault in the copy, and the parts of `--short` | with the first fix for [late rollbacks](../bugs/late-nova-rollback-deletes-a-disk-on-the-halls-store.md) | passed |
| `--local`: the seven from `slow-image` to `forgotten-disks`; both of neighbours | the driver of 3db610b0 | passed |
| `early-restart`, `restore-before-abort`, `archive`, `queued-claim`, `forgotten-offer` and `foreign-budget` | ba73ec23 | passed |

Each with its fix taken out of the driver, `volumes`, `restore-before-abort`, `queued-claim` and both parts of neighbours failed, and `forgotten-offer` had not ended after 200 s.
