# Log format 7

## The problem

Fixes needed new logged fields. A scheduler of b41f9d86 throws on a row with a field that it does not know, so they need a new format, and format 6 had no recording.

## The design

Format 6 already logs decided rows, so no rule of its day is needed to replay it. Format 7 is format 6 with more fields, and one `LedgerReplica` stores both. A missing field means what it meant in format 6.

| question | answer, and why |
| --- | --- |
| Which format has a snapshot? | That of the log's last entry. Stamping 7 at once would keep an upgraded follower's folder from going back to b41f9d86, though nothing in it is new. |
| Which has the record of a past evacuation? | Always 6. Each replica builds that record itself, so a stamp of its own release would make replicas differ. |
| What does the recording compare? | A digest of the whole snapshot's bytes after each of 24,000 entries. The recordings of earlier formats list the fields to compare, but here no new field may appear at all while an older leader writes the log. |

`RecordedRowsTest` replays the recording, which b41f9d86 itself wrote. `StoredNightIT` opens one of its data folders, with a drain, seeds and set-aside images.
`LostMajorityIT` restores one of its backups, and `StoredNotesTest` reads eleven notes that its agents wrote while they moved real guests.
