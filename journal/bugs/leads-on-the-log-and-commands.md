# Leads on the log, upgrades and commands that needed no change

**Found by** model-run readings of the code. Each was read again; none was run unless it says so.

**A hung disk under `Machine.takeSnapshot`.** It blocks the thread that applies entries. `Stall` runs on another, and
stops the replica after 60 s with the reason (`StallTest`).

**A reboot in mid-`--replace`.** Until the change commits the dead scheduler is a member, so a rebooted one waits for it
or for `--vouch`, exactly as before the command.

**`guessingWhoSetTheDeadline`.** A snapshot of format 1 does not say who set the deadline. The guess is wrong only if an
operator gave the very millisecond that the site gives, and the deadline then follows a later start as the site's would.

**`evacuate` just after a failover.** Measurements are the leader's, so its check goes by the files until a `survey`.
Its verdict says what share of guests was measured.

**`cordon` answers only "Committed".** That is true, and a VM that it leaves with no host is blocked in status with the
reason. To say so in the answer would put a whole plan before a command that operators give in haste.

**A window's opening is in UTC.** The reason is written by the leader, which does not know the reader's zone, and it
ends in `Z`.
