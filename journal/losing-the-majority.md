# Losing the schedulers' majority

## The problem

Nothing told an operator that the hall being emptied held the schedulers themselves. The manual said how to restore, but not how to back up, and its steps for one lost scheduler did not say that they serve for most.

## Where a scheduler stands

| option | why not, or why |
| --- | --- |
| A column in the site's files. | Files are written by an export that knows no schedulers, so it would be forgotten. |
| Compare the kernels' boot ids. | Exact, but it needs a new field from both agents and schedulers, and says nothing of a scheduler that is down. |
| **Compare a scheduler's address with those from which agents connect, and let the cluster file declare the rest.** | Chosen. Every scheduler hears every agent, so any leader can tell, with no change to a message. |

An address that several agents share, as behind NAT, proves nothing and is ignored. So is loopback. A scheduler on a machine of its own cannot be found, and has to be declared.
A leader that was restarted after a host fell silent no longer knows that host's address.

The warning is a caveat and not a refusal. The evacuation itself is safe, and only the power-off is not.

## The backup

| option | why not, or why |
| --- | --- |
| Copy the data folder of a running scheduler. | Ratis writes its open segment in place, so a copy can hold a gap followed by later entries. |
| Stop a follower, and copy its folder. | It costs the spare scheduler for that time, and may lack the last commands. |
| Export the ledger, and import it by a command. | It would be a second way to restore, beside the restart rule and the eras, which are model-checked. |
| **Have the leader take a snapshot, and pack that with its term and identity.** | Chosen. No file in it is changed in place, and the result is an ordinary data folder with an empty log. |

The folder is restored on one scheduler, and the others start empty. The restart rule then treats it as any restore. The backup is built in memory, compressed.
`LostMajorityIT` follows the runbook's steps for a survivor and for a backup.
