# An earlier attempt's doubt let `resolve` run a guest twice

Found by a model-run test of moves under faults. A VM was resolved once, and its first destination then died. During the
second try, a repeated `resolve` was taken, though the new destination was running the guest.

**Cause.** The leader accepted a report of doubt from any attempt of the VM, and the ledger reverted whichever was
committed.

**Fix.** Only a committed attempt can be in doubt. The record names it and its destination's incarnation, and the ledger
checks both.

**Test.** `DoubtTest.anEarlierAttemptsDoubtResolvesNoLaterOne` and
`LedgerTest.aResolveCountsOnlyForTheAgentThatWasInDoubt`.

**Cost.** A field in the log's entry, in format 3.
