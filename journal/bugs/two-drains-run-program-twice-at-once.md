# Two drains that shared a host ran the program on it twice at once

**Found by** a model-run test of the commands. One run could reboot the host while the other wrote its firmware. Ending a drain also gave
a host back while its program still worked there.

**Cause.** Only a lock on the operator's machine knew of a run, and it was named for the drain.

**Fix.** [A run is logged](../program-runs.md) before it starts, and belongs to its host.

**Tests.** In `HostDrainsTest`, `aHostHasOneProgramAtATimeWhateverItsDrains` and `aHostTakesNoGuestUntilItsProgramHasEndedThoughItsDrainsHave`.
