# A port whose count vanished was forgotten when another flapped

**Found by** a model-run reading of the fix for [stuck-port-is-forgotten](stuck-port-is-forgotten.md). Where only the
whole link has a speed, the doubt about a port with no count ended at the next change of speed, and its tenants' room
went to migration. A stuck port of such a trunk was forgotten for as long as another was down.

**Cause.** Only ports that still had a series were remembered by name. And any fall in speed was taken to explain every
port that had stopped.

**Fix.** A busy port that vanishes counts as one that stands still, unless a port of a new name follows it
(`VanishedPorts`). A fall in speed explains only as many stopped ports as it has lost, taking them to be alike, and none
until the other ports' counts are newer than the fall.

**Tests.** `CountersTest.aLostCountStaysInDoubtThroughAFlapThoughPortsHaveNoSpeeds`; `portsThatAreRemovedOrRenamedAreNotMissed`
guards the other side.

**Cost.** Such a trunk has half its room while two of its ports are down, if they are much slower than the rest. A port
that had neither a count nor a speed of its own when the scheduler started is in no answer at all. Its tenants are
[unmeasured](unmeasured-tenants-are-crowded.md).
