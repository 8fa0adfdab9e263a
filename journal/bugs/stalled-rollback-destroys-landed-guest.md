# A stalled rollback in Nova destroyed a guest that had landed since

**Found by** reading. It was then staged on a real cloud, with a proxy that holds back one of Neutron's answers.

**Cause.** A source does not wait for its destination's rollback, which destroys whatever has the server's name by then.

**Fix.** The destination's driver skips a rollback if the server is there, or a later move to that host has begun. No arrival begins during one.

**Cost.** The guest's next move to that host waits for the rollback.

**Test.** `checks/nova --local stalled-rollback`.
