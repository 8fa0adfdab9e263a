# A plan gives a shut-off server no room

**Symptom.** A plan said that a nearly full hall had room, and Nova then refused the last servers.

**Cause.** Under plain libvirt a shut-off VM takes no memory or cores, and plans and bookings treated a cloud's server the same way. Placement counts its whole flavor.
The leader took that room off a host only once Nova had recorded the server there, so the servers that were still to move counted nowhere.

**Fix.** A VM that its cloud lists as shut off keeps its memory and vCPUs in every plan, booking and admission, while its move still sends only its stored state.
The cloud's row of a host still leaves out all stopped servers, because the ledger has no VM for one that is suspended or was left on purpose.
The ledger adds the room of those that it counts itself, so each counts once. Nothing new is stored, and no released format has a shut-off server.

**Cost.** A shut-off server now also counts against `memory_gib` in `hosts.csv`, where that is less than Placement's figure.
A rebalance would have found such servers the cheapest load to move, so it leaves them where they are, as it did before.

**Tests.** `CloudRowsTest.plansAndBookingsGiveAShutOffServerTheRoomThatPlacementDoes` and `aShutOffServerCountsOnceAtItsDestinationBeforeAndAfterTheCloudRecordsIt`,
and `RebalancePreviewTest.aShutOffServerOfACloudCountsAsLoadAndStays`.
