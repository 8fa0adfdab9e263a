# Leads that nobody has followed

Model-run tests left these. Each was read in the code, or seen once.

| part | lead |
| --- | --- |
| schedulers | A wrong clock could misorder cold starts. A vouch beside one proved but stale disk records none. A wiped scheduler whose file names only replaced peers still waited after 30 s. `--replace typo --with MEMBER` says "Done". |
| the API | A resumed TLS session may outlive its certificate. A null amount in `set_budget` resets the budget. |
| drains | While `prepare` is in force, a drain to a third hall takes a store's disk along, though nothing empties that store yet. Files that change a store's `moves_to` may strand a crossing group. |
| OpenStack | `ofStranger` may keep a host unknown if it shares a compute's short name. |

These changes of the audit accept more than de4e641b did, and want another reading: `Hindsight.isStranded`, and
`DrainHistory.surelyHolds`, which has a gap if files list a host again.
