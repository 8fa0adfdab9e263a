# A log of abb7adee replays under later rules

**Found by** a model-run test of the ledger's fixes. A `return` that abb7adee had refused was carried out by a later build, with no command.

**Cause.** Both write format 5, whose rules have changed since.

**Not changed.** abb7adee is no release, and the format is frozen only by one. The changelog says to go on only from a release's folders.
