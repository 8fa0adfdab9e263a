# Keeping guests' definitions

## The problem

In a model-run trial as a new operator, a host died, and nothing could print its guests' XML. The guests could be started elsewhere only from copies that the operator had saved.
A definition must therefore outlive its host and the leader. It is about 5 KB, and no decision needs it.

## Where to keep it

| option | verdict |
| --- | --- |
| In each listing, held by the leader | Lost in a failover, after which the dead host cannot send it again. It would also multiply each listing's size. |
| A table of the ledger | It would survive anything that the log does. But 100,000 definitions are about 500 MB, in every scheduler's heap and in each snapshot, and their first arrival would queue ahead of commits. Not built. |
| On other agents of the rack | A rack often dies as a whole. Not built. |
| **A file for each host on each scheduler, beside the log** | Chosen. Agents already hold a connection to every scheduler, so there are as many copies as of the log, with no commit and no work on the decision thread but to pass a reference on. It can be read with no majority, from a scheduler that has not restarted since it had one. |

The price is that the copies are not kept in step. A scheduler that was down lacks what changed meanwhile on hosts that have since died, so the client asks them all.
A scheduler that starts [copies what it lacks from its peers](bugs/backup-lacks-the-guests-definitions.md), and a backup has the leader's.

A host's definitions are compressed together, and the whole set is sent when one changes or a connection is new. That needs no acknowledgement and no protocol of differences.

## What a report may not erase

The first design replaced a host's file with its latest report. A host that reboots comes back without its transient guests, and a reinstalled one without any, so that would have erased
the definitions just when they were wanted. A scheduler now keeps those that have left for 30 days.

Several hosts may then have a definition of one name. The one from the VM's host by the log is printed, even if another is later, since that other may be a leftover or lack the paths
that a migration gave the disks. This also keeps one compromised agent from supplying the XML for another host's guest, unless that host never reported one, which the command says.

## Secrets

libvirt leaves console passwords out unless asked for them. That alone would be unsafe: a guest that is started from such XML has a console with no password. So the agent looks whether
there is one, and reports an expired password in its place. Secrets in metadata, `sysinfo` or a QEMU command line cannot be recognised, so only operators may read a definition, and the folder is the scheduler's own.

`checks/dead-host` follows the runbook on libvirt guests under emulation. It kills a host and the leader, boots a stored and a transient guest elsewhere from the printed XML, and tries the locked console with a VNC client.
