# A new VM took an old one's row and limits with its name

**Fixed.** The manual said that a `uuid` in the files tells a VM from a later one of the same name, but nothing read it. A
guest that was booted under a deleted VM's name had that VM's row, and its pause limit of 9 s from `waves limits`.

Such a guest is now blocked, like one that is larger than its row, and the reason gives both UUIDs. A row with another `uuid` ends the
limits that commands set. An exclusion and a cancel stay, since they harm no guest and status names them.

Taking the guest in as a new VM with no row was rejected. A guest that was only defined again, or a mistyped cell, would then silently
lose its group, its exclusion and its `cold_move_reason`, and move.

**With no `uuid` in the files,** the log keeps a hash of the one that the hypervisor lists. If that changes, the limits by which commands loosened the row
end, and tighter ones stay. The guest is blocked only if its row has a group, or allows more than the site does, until the files give its UUID.
Blocking every such guest was rejected, since a transient libvirt domain gets a new UUID at each boot. 

**A bare QEMU with no `-uuid`** has nothing but its name, and a new boot looks the same as a replacement. So the limits that commands loosened end with its process,
which the agent names by the host's boot id and the first vCPU's thread. A landing clears that hash, since the guest is the same in its new process.
It is not blocked, which would follow every boot: the files name it by its name alone, so the row of that name is its row.

**Test.** `NamesakesTest`. **Cost.** Eleven bytes a VM in the snapshot, and its name once more in the log.
