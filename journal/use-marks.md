# Evidence of a run that nobody watched

**The problem.** A VM that was left, and a leftover with its own disk, may lose power only if they have not run since. A run was noticed only if an agent listed it and a leader logged it.
[One bug](bugs/left-vm-stays-left-after-an-unseen-run.md) needed an agent that was down, and [another](bugs/leftover-that-ran-unwatched-stays-a-leftover.md) a gap with no leader.

**The options.** They were weighed by reading, and only the last was built.

| evidence | what is wrong with it |
| --- | --- |
| Doubt everything after any restart or failover | VMs are left for their hosts' reboots, so a sound hall would need new commands after each. |
| The agent notes each start that it hears of | It hears nothing while it is down. |
| A libvirt hook notes each start | It changes every host's libvirt, and needs a restart of the daemon. |
| The times of the disks' last writes | A block device or an RBD image has no such time. A shared disk is written by the VM's runs elsewhere, and a look at it can hang. |
| The time of the last write to libvirt's log of the domain | QEMU's last words arrive after the domain is listed as shut off, so a `waves leave` that came at once would end by itself. |
| **The last "starting up" line of that log, and the local disks' times** | libvirt writes the line before QEMU runs, whatever holds the disks. The disks cover a host whose logs are lost at a reboot, and a write by hand. |

Marks are compared for equality, so no clock has to be right. The two parts are listed apart, since only a new start proves a run.
A lost log or a changed disk leaves the answer open, and `UseSinceLogged` then says so.

| question | chosen, and why |
| --- | --- |
| What happens to a left VM if nothing can tell? | It stays where it is, and its host is unknown. Ending the decision would move a VM that the operator had told to stay, at every upgrade of an agent. |
| Is a leftover that ran unseen a leftover again once its VM runs elsewhere? | No. The two runs may have overlapped, and a run that is seen beside the VM's has the same result. |
| A live migration to a leftover's host logs a start there. | The mark is forgotten when that host settles the attempt, and logged afresh while the VM runs. |
| A definition that was made and run while no leader was up has no logged mark. | The new leader's row may still say that the VM runs elsewhere. So `NewRivals` lets that definition count as a leftover only once the VM's host has listed the VM to this leader. |
| A read can come between a listing and its entry in the log. | Racks and stores compare the listing's marks with the logged ones themselves. |

**Cost.** About 40 bytes in the log and 22 in a listing for each definition. A host's record is logged again when a mark changes.

**Still assumed.** An agent that lists no mark has missed no run of a left VM, unless it restarted or was logged as silent. libvirt keeps its logs in its default folder, if that folder exists.

**A longer search.** `NewestDataTest` was run once on 300 seeds of each kind, where CI runs 20, and 5 of the 600 histories failed. One passed after `NewRivals` was added.
In three, the owner had just deleted the VM's newest copy, which made an old definition the newest before the leader had acted on that. In the last, a restored backup said that a live host was off. Those four were not fixed, and the search was not repeated.

**Changed tests.** `ShutOffVmsTest` expected a left VM to keep its rack safe through a restart of an agent that only names it. That was the bug, so the restart has its own test, which expects no safe rack.
Two tests of `StayingDefinitionsTest` that doubt a leftover after any gap now run with agents that list no marks.
