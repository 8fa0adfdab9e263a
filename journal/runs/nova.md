# The parts of `checks/nova`

The whole takes about four hours. **It has never been run in one go.** Failures come first in each table.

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
