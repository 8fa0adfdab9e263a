# A VM waited 19 minutes under its offer

**Open in part. Found by** a simulated cloud of 500 VMs, seed 4. A tenant cannot reboot a VM whose move has been offered.

**Cause.** No unit began for about 1,000 s, while the moves under way filled the links. The VMs at the head of the line stayed near their turn, and so stayed booked.

**Fix.** If no unit has begun for four horizons and the links are full, a lone VM with no window keeps its place and loses its booking.
It is booked again when the links have room, or its goal changes. Of the five lone VMs that waited over 1,000 s there, one still does.
No other waits for 400 s, and the night takes 3,593 s as before.

**What is left.** That one had been admitted to stand by, so that the links never idle. Withdrawing it would only have the next VM booked and admitted in its place.
Counting the moves under way against the horizon [was tried before](../bookings.md#tried-and-removed), and did not help.

**Tests.** `BookingsTest.aVmLosesItsBookingWhileItsLineStandsStill`, and `soDoesOneThatWasAdmittedToStandBy`, which is expected to fail.

**Cost.** After such a standstill, the VMs behind the one that stands by wait for a new offer.
