# A shut-off namesake was forgotten once its host was off

**Found by** a model-run test of shut-off VMs on real libvirt.

**How it showed.** A host had a shut-off VM whose name a VM with another UUID used elsewhere. Once the host was declared off, its rack was called safe.

**Cause.** The logged names were filtered again by name alone, although the log had only those that stay.

**Fix.** The log says which definitions stay, and that stands while the host is silent. `NewestDataTest` then found a second way: the leader dropped a listing that it had yet to log when the host's connection broke.
It now logs that listing's definitions.

**Cost.** None.

**Tests.** `StayingDefinitionsTest.aNamesake…` and `…aDefinitionThatWasListedJustBefore…`.
