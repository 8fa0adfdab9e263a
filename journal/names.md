# One name for one thing

## The problem

One migration was an `Attempt`, a `Flight`, a `Move`, a `Migration` and a `Transfer`, and a `Transfer` in the log is a copy of disks. About 80 class names are used in two packages or more.

## What was done

The [glossary](../docs/contributing.md#glossary) gives one word for each thing, and the older names that the code still has. Nothing older was renamed, since each of these touches dozens of files,
and is best done while nobody else has changes open. The names in the log's messages can change freely, but those in the API and in the agents' messages' JSON cannot.

## The renames that are left

| today | proposed | why |
| --- | --- | --- |
| `Flight`, `Flights` | `LeaderAttempt`, `LeaderAttempts` | It is the leader's picture of an attempt. |
| `planner.api.Move` | `AttemptView` | It is an attempt, and `move` is a command. |
| `planner.Transfer`, `GuestHistory.Transfer` | `RehearsedMigration`, `MemoryCopy` | Neither is a transfer of disks. |
| the log's `Transfer`, `Transfers`, `TransferRecords` | `SeedCopy`, `SeedCopies`, `SeedRules` | The manual says "seed". |
| `MoveRecords`, `HostRecords`, `BookingRecords`, `EventRecords`, `CloudRecords` | `AttemptRules` and so on | They are rules, and "record" also means a row, an entry and a report. |
| `HostDrains`, `Demand` | `NamedRequests`, `RankedRequest` | A return has a name too. |
| `Night`, `NightReport`, `Errand` | `EvacuationRecord`, `EvacuationReport`, `EvacuationProgress` | An evacuation need not be at night. |
| `Intake` (three), `Delivery` (three), `Snapshots` (three), `Census`, `Outbox`, `Refusal`, `Steering` | a name with its subject, such as `InventoryIntake` | Each means unrelated things in different packages. |

A name that two drivers, or the product and the simulator, use for the same thing can stay.
