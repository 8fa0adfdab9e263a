# A guest with a memory file could not move to an agent of the last release

**Found by** a model-run test of a half-upgraded cluster, before any release had it. The move failed three times with "another kind of hypervisor".

**Cause.** The [check of memory files](copy-overwrites-shared-memory-file.md) added a field to the source's description, and the older agent refuses unknown fields.

**Fix.** The files follow the description as a second JSON value (`Postscript`), which the older agent does not read. Raising the stream's
format would have made every move wait for both agents.

**Test.** `QemuDescriptionTest`.

**Cost.** An older destination takes such a guest without that check, as it always did.
