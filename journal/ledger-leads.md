# Leads on requests, restores, schedulers and groups

Model-run tests left these, and each was then followed. Those that were bugs have a file of their own.

| lead | outcome |
| --- | --- |
| A drain's commit that is reverted after `evacuate` | [A bug](bugs/reverted-drain-leaves-a-guest-on-an-evacuated-host.md). |
| A return from a further hall splits a group | [A bug](bugs/return-fetches-a-member-ahead-of-its-mate.md). |
| "None was due" beside a pending move | [A bug](bugs/end-of-evacuation-denies-a-pending-move.md). |
| `cancel VM` holds it against a drain that reaches its host later | True, by reading. The audit has the same rule, and the drain shows the VM as cancelled, with `drain --retry`. To narrow it would move a VM that the operator had told to stay. The manual now says so. |
| A split group that only a drain wants, with a blocked member | By reading, [the open bug](bugs/found-split-group-has-a-member-that-cannot-move.md). |
| Guests are sent to a host whose program's run was lost | [A bug](bugs/restore-sends-guests-to-a-host-under-its-program.md). |
| A backup from before a `--replace` | On replicas in one process, a vouch for each restored one and a second replacement recovered it, twice in two runs. The runbook now says so. |
| A false vouch beside a proved but stale disk | [A bug](bugs/absent-scheduler-forks-the-log-after-a-false-vouch.md). |
| A wrong clock misorders cold starts | [Open](bugs/backup-from-before-a-restore-forks-the-log.md), and `ColdStartsTest` shows it. One fix failed on paper: to take two lists of cold starts that have parted for two clusters. Sound replicas record different numbers for one cold start if they compared different disks, so it would stop them too. |
| A wiped scheduler whose file names only replaced peers waits | By reading, it must: an empty disk has no members, and a poll carries no address. It says for whom it waits. The runbook now asks for a file that names a present member. |
| `--replace typo --with MEMBER` says "Done" | By reading, it changes nothing, and prints the true members. It cannot be told from a repeat, since a member that never started leaves no trace. Left as it is. |
| `FullHalls` ignores disk space, and drops seeds | [The first was a bug](bugs/hall-without-disk-space-is-not-called-full.md), and the second costs only time. |
| `SplitCheck.ofFiles` looks at no store | [A bug](bugs/files-take-a-crossing-groups-store-away.md). |
| `SplitWays` counts no disks | [A bug](bugs/split-group-turns-as-if-it-had-no-disks.md). |

## Upgrades after these fixes

`tools/upgrade-check` from de4e641b passed at a30295d7. Two more runs were cut off by their own time limits on crowded cores, and gave no verdict: one with `--first leader` at a30295d7, after all three
schedulers were upgraded, and a plain one at 67eaf5e5.
