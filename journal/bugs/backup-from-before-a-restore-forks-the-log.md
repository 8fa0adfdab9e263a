# One follower's old disk forked the log of a restored cluster

**Found by** a model-run test of the operator's tools. Every scheduler was restored from Monday's backup. Later one follower lost its
disk, and was given Tuesday's. It kept Tuesday's entries, and when it next led, an acknowledged `pause` and `exclude` were gone.

**Cause.** A restored cluster uses the lost terms and indexes again, so Raft's matching took two histories for one.

**Fix.** When most disks start unproved, each records a cold start in its lineage: the best log's end, and the disks
that were compared. A disk that hears of one in which it had no part is an ancestor only if its log does not pass that end, and
the last cold start that it went on from is known. Otherwise its scheduler stops, and says to move the folder away. It takes no
entry until it has judged the leader's latest cold start.

| also considered | why not |
| --- | --- |
| Skip to an unused term after a restore | Raft would then cut Tuesday's entries off, but they had committed: the follower has applied them, or has them in a snapshot. |
| Empty every unproved disk | Each reboot would cost a copy of the log, and a margin of safety. |
| Set such a folder aside unasked | The cluster cannot know that the restore was the right one, and two such disks would leave the third as the only truth. |

**The first fix was wrong,** as a model-run test of it showed. It knew a compared disk only by its present generation. A disk can
go on without hearing of a cold start: under an earlier release, or because the one scheduler that recorded it died. After a reboot
such a disk stopped. With five schedulers that stopped the sound three, and following the advice lost an acknowledged command. A disk now
keeps the last generation in which it took part, and one that has done so since it was compared is sound.

**Tests.** `ColdStartsTest`. In `IdentityIT`, `aDiskWithEntriesThatARestoreUndidIsRefusedEvenWithItsMark` and `aBackupFromBeforeARebootOfEveryMachineIsRepaired`.

**Cost.** A scheduler that was down while the others were all vouched for stops too, if it had entries that they lacked. So does a backup
that is 16 cold starts old. A restore that an earlier release made left no record.

## Proof that needs no clock

Cold starts are ordered by a number that comes from a clock. A backup whose own cold start was dated ahead took the restore for old news, and passed.
Worse, the sound schedulers could take its cold start for news, and stop.

| option | outcome |
| --- | --- |
| Compare the lists of cold starts, and not their numbers | Not built. Replicas record the same start differently, and one that was down misses some, so sound replicas would stop. |
| Compare a digest of the entries where two logs have the same term and index | Not built. It covers earlier releases, but compaction removes the very entries that it needs. |
| Put a random number in each term's first entry | Not built. Ratis writes that entry itself, and a snapshot would need a new header, which an older peer cannot install. |
| Keep that number beside the log, with the entry's index and the term before it, and spread it by the polls | Chosen (`TermHistory`). |

A record is made only of an entry that has committed, and is kept only while the disk's own log has that entry. So a contradiction is a proof. Three
kinds count: another number for the same term, a term that the other's record says was skipped, and a log from that term on which lacks the entry.
An entry that is merely absent does not count, since a snapshot that is being installed removes entries before it is visible. A scheduler ignores a
forked peer, and stops once a majority has forked from it. A proved disk never stops on an unproved one's word.

**Tests.** `IdentityIT.soIsABackupWhoseOwnColdStartHadAClockThatWasAhead`, which replaces the expected failure in `ColdStartsTest`, and `TermHistoryTest`.

**Still open.** Leaders of earlier releases made no records. If one of them wrote the backup and another made the restore, under de4e641b or with a
clock far off, the fork lies in terms that nobody recorded. A follower also learns a record up to a second late, and a backup from that second has only
its cold starts to go by if the restored cluster used the very same term and index.
