# A scheduled night refused a sick host's drain

Found by a model-run test of the fixes for safe racks. It did so if another drain had been open when the night was scheduled.

**Cause.** [That drain kept the hall open](scheduled-night-sends-an-in-hall-drain-across-halls.md), so the new one stayed in it,
but its check still took every host as closed.

**Fix.** The check goes by the same rule. The hall also closes once no drain fills it.

**Test.** `DrainReachTest.aNightThatWasScheduledBesideADrainRefusesNoLaterOne`.
