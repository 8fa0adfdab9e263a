# Who resumes a guest whose agent is dead

Until its source is `READY`, no other host can be told to run a stopped guest. So anybody on that host may resume it,
provided that the attempt can then never become `READY`, and that a late resume cannot reach a later attempt's stop.

| option | why not |
| --- | --- |
| rely on systemd's restart | It misses a freeze, and the new agent needs a leader. |
| a timer in the hypervisor | QEMU and libvirt have none. The stand-in would promise more than they do. |
| the throttle's watchdog, for every copy | A JVM for each move, and a second copy of each driver's rules for a safe resume. It has no way to fence itself. |
| a JVM beside each agent | Tens of MiB on every host for a rare fault, to save a JVM's start. |
| **a shell beside each agent, which starts a JVM that attaches as an agent does** | |

Only the last was built. It needs nothing new of a driver: attaching already cuts off the previous holder, and `resume`
already checks whose copy it is. The stand-in therefore goes through the same code as QEMU and libvirt.

The claim is the deletion of a file, which succeeds for one process only. The folder is private, since a forged ticket would
run a guest twice, and in memory, since the deletion is inside the pause.

`model/switchover.pml` was changed first. There the deputy may take a ticket at any moment, and may be delayed between
looking at the copy and resuming it. With two attempts and two faults it holds in 3.5 million states with upsets, and in
2.3 million under libvirt. It fails if `READY` needs no ticket, and if the next agent does not cut the deputy off.

A rescue and a restarted agent can attach in either order. If the rescue is later, it resumes the guest, and the agent starts
over 2 s afterwards. If it is earlier, the agent finishes the job by the log.

The first version lost the length of such a pause, and of any other that its host was holding, since a new incarnation has timed
nothing. The outside check caught that in a night with a frozen source. `PauseTimes` now outlives incarnations, and the rescue notes
when it resumed the guest. A pause that outlasts the agent's process is still reported as not timed.

A wrong guess: that the rescue could find its driver by the URI's scheme. The stand-in's is not listed outside a lab, so
the first run resumed nothing. The driver's class is passed instead.
