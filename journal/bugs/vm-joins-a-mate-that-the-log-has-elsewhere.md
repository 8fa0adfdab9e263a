# A VM was sent to the host of a spread mate that the log had elsewhere

Found by `bench/faults`: seed 20269 of d55b6fb.

**How it showed.** A guest's host lost power, and the guest was booted on another, whose agent listed it. A VM of its spread group was then moved there.

**Cause.** The log keeps a VM on its old host while that is silent, since it may run there too. Placement read only the log.

**Fix.** The leader notes where listings show such guests (`Sightings`). It admits no move near one, and aborts those in flight.

**Test.** `SightingsTest`.

**Cost.** A VM with no other host waits, and is not called blocked, until the silent host answers or is declared off.
