# An old open drain kept a new one out of the scheduled night's halls

**Found by** a model-run test of the operator's tools. One host was out for repair when the night was scheduled. A sick host's drain was then confined to the hall, which had no room, beside an empty target hall.

**Cause.** One flag kept the hall open until the start, for every drain. The same flag [let a later drain refill an evacuated rack](finished-drain-lets-a-later-one-refill-an-evacuated-rack.md).

**Fix.** The hall stays open only to the drains that were there before the night was scheduled. The find's script passes at d139423a.

**Test.** `DrainReachTest.aNightThatWasScheduledBesideADrainRefusesNoLaterOne`.

**Cost.** None.
