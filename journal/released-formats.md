# Opening the logs of earlier releases

## The problem

The ledger replayed formats 1 to 3 with one set of classes, and 98 lines in 17 of its files asked which format an entry
had. [That was chosen](replay.md) when the old rules cost a few lines each. The [three tables](three-tables.md) share no
state with the old ledger, so the same trick would have meant two ledgers in each class.

A cluster that is killed in mid-night leaves a snapshot and the entries since. In an upgrade of one scheduler at a time,
a new follower also gets entries from an old leader. Both must keep the meaning that they had.

## Options

| option | outcome |
| --- | --- |
| Convert each old entry to a new one, and apply it by the new rules | Not built. The rules differ on purpose, so a new follower would differ from its old leader in silence. |
| Convert only snapshots, and have the old release take one before the upgrade | Not built. A killed cluster cannot take one, and released data must open as it is. |
| Replay old entries by a frozen copy of the old ledger, and convert its state once | Chosen. |

The copy is `waves.released.format3`, with its own messages in `format3.proto`. All that replay cannot reach was cut by a search
of the call graph, which took it from 6,746 lines to about 6,200. That is less than I expected: nearly all of the old
ledger was replay. It is the price of the promise, and it can go only if a release stops reading format 3.

At first it still used the live records of `site`, such as `Vm` and `Constraint`, and only the recordings guarded them:
 `ReplayTest` compares a digest after each of 12,000 entries of each format with the one that
the release itself computed. The limits on a name and on the number of VMs are copied, since those will rise.

## When to convert

| option | outcome |
| --- | --- |
| After every old entry | Not built. A conversion costs a whole snapshot, and a start replays thousands of entries. |
| At the first entry of format 4, and on demand before it | Chosen (`StoredLedger`). |

After each entry a follower needs only the open attempts and the index of the last event, so those are served without a
conversion. A new scheduler that is elected converts at once. It keeps the old state until its first entry has committed,
since an old scheduler may still win the next term. Its snapshots are of format 3 until then, for the same reason.

The conversion reads nothing but the old snapshot. So a replica that replayed the entries and one that restored a snapshot
get the same tables. Format 1 had no events, and they begin only at the last conversion: a follower that began them sooner
would have numbered events that the others never had.

## Schedulers of two releases

`tools/upgrade-check --first` was run once each way from de4e641b, in a paused night with open moves, a rolling drain, seeds and set-aside images. None of 179 acknowledged commands
was lost or doubled, and every read showed the same night. With the followers first, the cluster answered at each step. With the leader first, a failover elected the upgraded
scheduler. Both others then stopped, as they must, which left no majority until a second was upgraded.

## Freezing formats 4 and 5

Format 4 was at first replayed by the live ledger. By release 7eb84657, 122 lines in 36 files asked which format an entry had, and the ledger was about to be redesigned.

| option | outcome |
| --- | --- |
| Keep branching in the live ledger | Dropped. The redesign removes the very tables that the old rules change. |
| Bundle the jars of earlier releases | Not built. Each release adds one, with its libraries, and needs a class loader of its own. |
| A Maven module for the readers | Not built. Every script knows one `target/waves.jar`. A source folder, a checksum and two ArchUnit rules keep it apart as well. |
| Copy the ledger to `src/released`, with the messages and records that it uses | Chosen. |

A search of the compiler's call graph from `ReleasedLedger` removed what replay cannot reach. That left about 12,700 of the ledger's 14,200 lines, 1,400 lines of `site` and
`planner`, and 95 of 141 messages. The reader of formats 1 to 3 now shares those records, so no live class can change an old entry's meaning. Dropping the repeated names of a
large entry went with it, since that is part of the meaning too.

Format 5 was recorded first, from the unchanged release: 60 logs of 500 entries. The random entries of the tests set too few fields, so the recorder also drew host keys, edits
of the inventory, emptied hosts, labels and disks. It is not kept, since a recording is never made again.

**The hand-over is a snapshot of format 5,** whatever format the log ends in. So only one conversion, `Format5Conversion`, has to follow the live tables. The records of past evacuations are
converted with it, which keeps the call in one place. A follower under an old leader would have paid for a whole conversion at each read of the events, so it reads those from the frozen ledger.

Old entries and snapshots still pass through today's messages, as the simulator and the log's listener deal in those. Protobuf keeps the fields that it does not know, so only a number
that is given another type could lose data. `FrozenTest` forbids that.

Random entries on the converted ledgers found one live bug: a change in the cloud left a group with a stale copy of its member's rules.

`tools/upgrade-check` from 7eb84657 passed each way, in about three minutes on four cores. With the leader first, 175 commands were acknowledged during the upgrade, and with the followers first 167.
