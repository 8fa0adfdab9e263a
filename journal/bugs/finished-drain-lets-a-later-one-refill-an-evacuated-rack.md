# A finished drain let a later one refill an evacuated rack

Found by a model-run test of the core. A rack was evacuated, a host was out for repair, and the night was scheduled. A sick host's drain then sent a guest into that rack.

**Cause.** [The hall stayed open until the start](scheduled-night-sends-an-in-hall-drain-across-halls.md) by one flag, for every drain and over every scope.

**Fix.** It stays open only to the drains that were there, and a rack or host that has an `evacuate` of its own stays closed. A later drain goes to the night's halls, as
the manual says, and opens no host of the hall.

**Tests.** In `DrainReachTest`, `thatOpensNoHostWhichWasEvacuatedBefore` and `aNightThatWasScheduledBesideADrainRefusesNoLaterOne`. The second had expected the later drain to stay in the hall.

**Cost.** None.
