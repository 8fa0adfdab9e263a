# Leads that nobody has followed

Model-run tests left these. Each was read in the code, or seen once. [guest-leads.md](guest-leads.md) and [nova-late-orders.md](nova-late-orders.md) have more. [ledger-leads.md](ledger-leads.md) has some that were followed.

| part | lead |
| --- | --- |
| plans | A drain's chatter may refuse an unrelated night. It did not show in four small simulated halls. |
| slow hosts | A lab on two crowded cores never named its only destination, which was slow. The simulator did. |
| the outside check | `checks/promises --scenario disks --seed 207171` failed `recovers` twice on three crowded cores. |
| answers | `plan` on a cluster fits though a source's agent is dead, in any hall. Only `survey` and `status` name that host. |
| credentials | After an upgrade, a host that was down while its signer was revoked may be refused a plain rejoin. |
| sFlow | A forwarder that opens a socket for each datagram may have its samples dropped. |
| drains | A drain that is stuck on a stray stayed "running", with a forecast. After a restore, a running `--when-empty` command may repeat a refused `--done` each second. Plans ignore a paused drain's guests that are bound for the night's target hall. |
| failover | Once, under large overlapping surveys and faults, the schedulers did not settle for 60 s. Five more runs did. A new leader replays every survey since its last snapshot. Partial copies that a restore leaves are never dropped, and fail later moves to their host. |
| disks under faults | After owners' acts and faults of an agent or `qemu-nbd`, two VMs were blocked, one even after `waves move`. Once a doubt has deleted a copy's pulse, a much later `cp` is set aside, and not left. No shared file system's times were tried. |
| paths and forwards | A lane never raises its packet size again. Spurious forwards may push a real one out of those that are logged. Nova marks its folder only after `pre_live_migration`, so a destination that dies in a download may leave it for good. |
| returns | A VM that was excluded in a first return once forgot its home when the other hall was evacuated. Hosts that files drop and add again around a `return` may stay closed to older drains. |
| budgets and plans | `HostForwards.find` raises doubt only on an `IOException`. Starvation with very little room, or under repeated short cuts, was not tried. Nor was `evacuate --like` with guests that a drain brings in. |
