# Leads that nobody has followed

Model-run tests left these. Each was read in the code, or seen once.

| part | lead |
| --- | --- |
| schedulers | A wrong clock could misorder cold starts. A vouch beside one proved but stale disk records none. A wiped scheduler whose file names only replaced peers still waited after 30 s. `--replace typo --with MEMBER` says "Done". |
| restores | A moved guest that its owner had paused was both gone and a stray, and the runbook's advice would end it. |
| the API | A resumed TLS session may outlive its certificate. A null amount in `set_budget` resets the budget. |
| drains | `Upgrade.fillEmptied` may count silent hosts as found empty. `return` may be refused if drains took every VM to a third hall. Cancelling a drain's move may leave a later member cancelled. A night may move a member whose mates stay in a third hall, and report no split. |
| disks | `spareSnapshots` serves only bare QEMU. `BootFiles.sync` may fail after the resume. Seeds beside vhost disks were not run under libvirt, or with vhost-scsi. |
| OpenStack | New schedulers with the old driver lack the guard on arrivals. `ofStranger` may keep a host unknown if it shares a compute's short name. |

These changes of the audit accept more than de4e641b did, and want another reading: `Hindsight.isStranded`, and
`DrainHistory.surelyHolds`, which has a gap if files list a host again.
