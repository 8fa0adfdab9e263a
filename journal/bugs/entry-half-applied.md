# A log entry could be half applied

Found by a model-run reading of the known limits. No trigger was known, but an entry that threw midway kept what it had
done.

**Cause.** Undoing it seemed to need a copy of the ledger before each entry.

**Fix.** `Checkpoint` keeps a snapshot and the entries since, at most 4,096 or 1 MiB. After a fault the ledger is
rebuilt from those.

**Test.** `EntriesTest.anEntryThatFailsMidwayChangesNothing`.

**Cost.** One more snapshot in memory, which shares its records with the ledger. A fault costs a restore and a replay.
It is a rule of log format 3.
