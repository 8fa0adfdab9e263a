# A command that was repeated after 10,000 others took effect again

**Found by** reading. A `resume` that was repeated that late lifted a later pause.

**Cause.** The ledger kept the ids of the last 10,000 commands. Ids are free text and have no order, so no bounded history can tell an old one from a new one.

| option | outcome |
| --- | --- |
| Ids with a time in them, or a log index that the client first saw | Not built. Released clients send neither, and a second run of `waves resume --id X` would send a fresh index with its old id. |
| A Bloom filter of fixed size | Not built. As it filled, it would refuse new commands. |
| Keep a hash of every id that leaves the history | Chosen (`RetiredIds`). |

**Fix.** Such a repeat is refused, and the message says that the first answer is no longer kept. Ids that had left the history before the upgrade are unknown.

**Cost.** The state grows without a bound, by 8 bytes a command in a snapshot and up to about 30 in the heap. After a million commands, a new id is refused by chance once in 10^13.

**Test.** `RankedRequestsTest.aLateRepeatUndoesNoLaterCommand`.
