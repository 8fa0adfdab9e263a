# A pending move back of a drain's move entered a safe rack

Found by a model-run test of drains. After `drain`, `drain --end`, `pause` and `move --back`, `racks` called the old rack safe,
and `resume` sent the guest there.

**Cause.** That request is an `Undo`, and `Inbound` looked only at assignments.

**Fix.** A standing move back into the hall reserves every host that it may enter, even while its guest is off.

**Test.** `MovesBackTest.itReservesTheHallAndMayEnterAHostThatIsEmpty`.

**Cost.** Those racks are reserved until it lands or is cancelled.
