# A deleted server group went on blocking its members

**Found by** a model-run test of the OpenStack connector. `evacuate` refused for minutes after a hard affinity group was deleted.

**Cause.** Groups were read only with the whole list of servers, every 10 minutes, and deleting one changes no server.

**Fix.** While any group is known they are read every 15 s, or less often if that would take over a twentieth of the time.

**Test.** `CloudInventoryTest.aDeletedGroupSoonHoldsNoServer`.
