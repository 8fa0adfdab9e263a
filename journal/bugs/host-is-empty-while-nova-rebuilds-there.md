# A host was called empty while Nova evacuated or migrated a server to it

**Found by** a model-run test of the OpenStack connector. A drain's program ran while the host fetched that server's image.

**Cause.** Only the host in a busy server's row was reserved, and Nova names the old host until a move has ended.

**Fix.** `Vacancies` reads the host's allocations, which every kind of arrival claims first. [The design](../nova-late-orders.md) has the cost.

**Test.** `VacancyProofsTest.aServerOnItsWayCountsThoughNovaNamesAnotherHost`.
