# A guest that was restarted on another host and then shut off passed for a leftover

**Found by** a model-run test of the racks' states in the lab.

**How it showed.** A host failed, its guest was started on a second host before the first was declared off, and was then shut off. The second host's rack was called safe, and the first host's stale definition was later moved.

**Cause.** A stray left no trace in the log once it had stopped.

**Fix.** The log keeps the names of the guests that have run as strays. Such a definition is [never a leftover](../leftover-definitions.md), and keeps its rival from moving.

**Cost.** Both definitions stay until one is started or removed.

**Test.** `StayingDefinitionsTest.aDefinitionThatHasRunAsAStray…`.
