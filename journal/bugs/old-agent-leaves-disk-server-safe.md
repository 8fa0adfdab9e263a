# An old agent's silence made a disk's server safe

**Found by** a model-run test of upgrades.

**How it showed.** In mid-upgrade, `--when-empty` ran for a host that served a running guest's disk.

**Cause.** A field that an old agent lacks was read as "none".

**Fix.** A listing says what its agent can tell. What it cannot is unknown, and is logged so.

**Test.** `EmptiedHostsTest.anAgentThatCannotTell…`, `OpenFilesTest.anAgentThatListsOnly…`, `LostEvidenceTest`.

**Cost.** A drain that upgrades agents of f16facc3 needs `--redundant-storage`. Agents of de4e641b leave only their folders' stores unknown.
