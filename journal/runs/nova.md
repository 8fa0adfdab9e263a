# The parts of `checks/nova`

The whole takes about three hours, so its clouds ran side by side, up to four on five cores. No single run has passed whole. Failures come first.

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
