# One name for one thing

## The problem

One migration was an `Attempt`, a `Flight`, a `Move`, a `Migration` and a `Transfer`, and a `Transfer` in the log is a copy of disks. About 90 class names were used in two packages or more.

## What was done

The [glossary](../docs/contributing.md#glossary) gives one word for each thing. Then 169 classes were renamed in one commit, "Give each class a name of its own", at a moment when nobody had changes open.
The compiler's own symbol table found each use, since a search for the text cannot tell `Snapshots` of one package from `Snapshots` of another.

Where two classes shared a name, the one that the field would mean by it kept it. The other gained its subject, as `RaftIntake` and `SimulatedHypervisor` did. These are the renames that older entries of this journal are most likely to need:

| before | now | why |
| --- | --- | --- |
| `Flight`, `Flights` | `LeaderAttempt`, `LeaderAttempts` | It is the leader's picture of an attempt. |
| `planner.api.Move` | `AttemptView` | It is an attempt, and `move` is a command. |
| `planner.Transfer` | `RehearsedMigration` | It is not a copy of disks. |
| `Transfers`, `TransferRecords` | `DiskCopies`, `SeedEntries` | The manual says "seed". |
| `MoveRecords`, `HostRecords` and so on | `AttemptEntries`, `HostEntries` and so on | "Record" also meant a row and a report. |
| `HostDrains`, `Demand` | `NamedRequests`, `RankedRequest` | A return has a name too. |
| `NightReport`, `Errand`, the audit's `Night` | `EvacuationReport`, `EvacuationProgress`, `RunEvidence` | An evacuation need not be at night. |

`git log --follow` finds any other.

## What was not renamed

- The API's classes, such as `Night` and the report's `Wave`, because the OpenAPI description takes its schemas' names from them.
- The kinds of `Need`, such as `Resource`, because agents of different releases exchange them by name.
- The log's messages, such as `Transfer`. Their names could change, but that was not done.
- Variables, methods and comments. Many still say "flight", "night" or "transfer".
