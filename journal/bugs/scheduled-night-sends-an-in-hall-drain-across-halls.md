# Scheduling a night sent an open drain's guests across at once

Found by a model-run test of the core. A rolling drain within the hall began to move groups to the other hall, ten hours early.

**Cause.** A drain with no `--to` followed the evacuation from its acknowledgement on.

**Fix.** If such a drain is open when the night is scheduled, the hall stays open to drains until the start, or until none is left.

**Test.** `DrainReachTest.aDrainStaysInItsHallUntilALaterNightStarts`.

**Cost.** Its empty racks stay reserved until then, or until the drain ends.
