# An evacuation to a booking's destination stalled

**Found by** a model-run test on a real cloud.

**How it showed.** A source died in its copy. Its server, evacuated to that move's destination, was not rebuilt in 90 s.

**Cause.** Neutron cannot bind a port to a host on which it has an inactive binding. Its log had a duplicate key.

**Fix.** The destination's driver deletes that binding first.

**Test.** `checks/nova evacuate-to-destination`, which failed before.

**Cost.** One request for each port of an evacuated or unshelved server.
