# A trunk's port that turned quiet blinded its link for good

**Found by** a model-run test of the core. One port fell from 500 to 1 Mbps, and kept counting. The link then had no
fresh counters, and migration kept 3.5 Gbps while tenants on the other port left 1.5.

**Cause.** A port on standby was left out, and then missed as if it had vanished. And a reading that lacked a port was
thrown away, though the other ports' load is a lower bound.

**Fix.** A port whose last two changes were small is on standby, and sound. Where a port is really lost, the rest give a
partial reading. It does not make the counters fresh, and can only lower the room.

**Tests.** `CountersTest.aBusyPortThatTurnsQuietIsNotLost` and `RoomsTest.aReadingThatLacksAPortCanOnlyLowerTheRoom`.

**Cost.** None. A port that sticks while it is on standby is not noticed, unless migration uses it.
