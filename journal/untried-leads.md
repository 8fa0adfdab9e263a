# Leads that nobody has followed

Model-run tests left these. Each was read in the code, or seen once. [guest-leads.md](guest-leads.md) and [nova-late-orders.md](nova-late-orders.md) have more.

| part | lead |
| --- | --- |
| schedulers | A wrong clock could misorder cold starts. A false vouch beside one proved but stale disk records none, so an absent member's disk may fork the log. A wiped scheduler whose file names only replaced peers still waited after 30 s. `--replace typo --with MEMBER` says "Done" if that member runs. |
| restores | A backup from before a `--replace` needs `--vouch` and a second `--replace`, which the runbook does not say. Other drains, and the night, can send guests to a host whose program's run the log has lost. |
| groups | `FullHalls` ignores disk space, and a change of room may make it throw seeds away. `SplitCheck.ofFiles` does not look at stores, and `SplitWays` counts no disks. |
| plans | A drain's chatter may refuse an unrelated night. It did not show in four small simulated halls. |
| slow hosts | A lab on two crowded cores never named its only destination, which was slow. The simulator did. |
| the outside check | `checks/promises --scenario disks --seed 207171` failed `recovers` twice on three crowded cores. |
| requests | `cancel VM` holds it against every open drain, even one whose host it reaches later. `drain --end evacuation` once said "none was due" beside a pending move. A return from a further hall may split a group if one landing settles late. A drain's commit that is reverted after `evacuate` may leave its VM with no request. A split group that only a drain wants is not joined while a member is blocked. |
| answers | `plan` on a cluster fits though a source's agent is dead, in any hall. Only `survey` and `status` name that host. |
| credentials | After an upgrade, a host that was down while its signer was revoked may be refused a plain rejoin. |
| sFlow | A forwarder that opens a socket for each datagram may have its samples dropped. |
