# A port that outlives a server deleted in its move keeps an inactive binding

**Open in part.** Found by a review of `NovaTest`, which had stopped requiring that no binding is left.

**Cause.** Neutron refuses every call on the bindings of a port that has no server.

**Fix.** Neutron looks only at the port's `device_owner`. So the leader gives the port one, deletes the binding, and takes the owner away.

A leader that did not ask for the move did not know the ports, and nothing in Neutron ties them to a deleted server. The booking now has their hardware
addresses, by which any leader finds them. Nova lists those with each server, so they cost no request. To log the ports' ids would have cost a request and a commit before each move.

**Still open.** Nova lists no hardware address for a port that has no IP address, so after a failover such a port is still missed.

**Tests.** `NovaTest.aPortThatOutlivesItsServerKeepsNoBinding` and `checks/nova outliving-port`, which both failed before. Both now pass, and so do `norUnderANewLeader` and `CloudRowsTest.aBookingKeepsThePortsOfAGuestThatIsDeleted`.

**Cost.** Two writes to a tenant's port, which a server that takes it in that instant could meet.
