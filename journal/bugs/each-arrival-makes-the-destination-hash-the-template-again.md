# Each arrival made the destination hash its template again

**Fixed. Found by** a model-run test of belongings.

**How it showed.** Eight seeded clones of a 40 GiB template landed 30 s apart, which is the time of one hash.

**Cause.** A hash held only while the file's time of change did. Each landing removed a seed's hard link to the template, which moves that time, and libvirt's change of owner does too.

**Fix.** A destination passes over a new time of change if the count of links or the owner has changed with it, and the length and the time of modification have not. Carrying the hash over the agent's own changes alone would be stricter, but would miss libvirt's and those of a store's other hosts.

**Cost.** A write whose time is set back to the nanosecond goes unseen, if a link or the owner changes before the next look. An agent that has restarted still reads the file once.

**Tests.** `FileDigestsTest`. `BelongingsIT.aWriteIsNoticedThoughItsTimeIsSetBack` still holds.
