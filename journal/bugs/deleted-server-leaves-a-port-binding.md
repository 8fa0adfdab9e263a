# A port that outlives a server deleted in its move keeps an inactive binding

**Open in part.** Found by a review of `NovaTest`, which had stopped requiring that no binding is left.

**Cause.** Neutron refuses every call on the bindings of a port that has no server.

**Fix.** Neutron looks only at the port's `device_owner`. So the leader gives the port one, deletes the binding, and takes the owner away.

**Still open.** A leader that did not ask for the move does not know the ports, and nothing in Neutron ties them to a deleted server. They would have to be logged with the booking.

**Tests.** `NovaTest.aPortThatOutlivesItsServerKeepsNoBinding` and `checks/nova outliving-port`, which both failed before. Both now pass. `norUnderANewLeader` is expected to fail.

**Cost.** Two writes to a tenant's port, which a server that takes it in that instant could meet.
