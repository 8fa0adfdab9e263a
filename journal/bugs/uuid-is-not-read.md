# A new VM took an old one's row and limits with its name

**Fixed** where the files give a `uuid`. The manual said that it tells a VM from a later one of the same name, but nothing read it. A
guest that was booted under a deleted VM's name had that VM's row, and its pause limit of 9 s from `waves limits`.

Such a guest is now blocked, like one that is larger than its row, and the reason gives both UUIDs. A row with another `uuid` ends the
limits that commands set. An exclusion and a cancel stay, since they harm no guest and status names them.

Taking the guest in as a new VM with no row was rejected. A guest that was only defined again, or a mistyped cell, would then silently
lose its group, its exclusion and its `cold_move_reason`, and move. Without a `uuid`, a name is still all that tells VMs apart.
