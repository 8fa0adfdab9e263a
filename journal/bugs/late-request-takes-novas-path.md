# Nova moved a guest itself when its booking was gone

**Found by** wiping every scheduler while Nova's scheduler was frozen. The agent removed the booking, and Nova then moved the guest
outside every budget. A frozen leader or a slow queue could do the same.

**Cause.** The driver knew a request of waves only by its booking, and no wait bounds how late a request can arrive.

**Fix.** Each request has an id with a fixed beginning, which Nova passes on to the source. The driver rolls back such a migration if
it has no booking. Keeping forgotten bookings for some minutes was considered, and would only have moved the limit.

**Test.** `checks/nova wipe`, and `NovaTest.aRequestHasAnIdThatNovaAcceptsAndTheDriverKnows`.
