# A trunk that lacked a port's count never learnt its speed again

**Found by** a model-run test of the links. After an outage of 3 s such a trunk had no room for good. When it lost
ports, migration kept its old room.

**Cause.** `LinkRoom` took the capacity only from readings that count every port.

**Fix.** A partial reading gives the capacity too. A fall counts at once, and a rise once the room has been halved.

**Test.** `RoomsTest.aLinkThatLacksAPortStillFollowsItsSpeed`.

**Cost.** None.
