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
