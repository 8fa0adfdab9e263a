# A scheduled night "Fits" without the guests that a drain is bringing into its hall

**Found by** a model-run test of the operator's tools. A drain into the hall was copying when its night was scheduled. The plan fitted, and the guest was then blocked for want of room.

**Cause.** Such a guest [joins the night](guest-drained-in-before-a-scheduled-night-is-left-behind.md), but the plan knew only its first move.

**Fix.** While a whole hall's start lies ahead, its plan takes the guests of every open drain into it as arrived, with their groups and their disks unseeded (`Arrivals`). That includes a rolling drain's waiting hosts.

**Test.** `ArrivalsTest`.

**Cost.** The plan errs on the safe side. It also counts a guest that goes to its drain's other hall, does not arrive in time, or stays because its drain came after the night. Status forecasts a guest only once it has arrived.
