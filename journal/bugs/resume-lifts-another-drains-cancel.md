# Resuming one drain lifted a cancel for every later drain

Fixed. `HostDrainsTest` shows it; `bench/faults --drains 2434` found it.

A VM's cancel was kept as the highest drain id that it held against, and `drain --resume` lowered that to just under its own id.
So a later drain moved a VM whose cancel still stood. The resume also looked only at the VMs then on its hosts, so one that
landed on a waiting host afterwards held the drain up.

One number cannot say "all but this one". A cancel now records the ids of the open drains, and a resume takes its own from every VM.
