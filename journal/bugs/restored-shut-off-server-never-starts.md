# A shut-off server that was restored during its move was `ACTIVE` and did not run

**Found by** a model's reading of the driver.

**Cause.** Nova starts a soft-deleted server when it is restored. The driver puts that start off while an attempt holds the offer, and only the last steps of a live migration made up for it.

**Fix.** The last steps of a cold migration ask the host that then has the server to start it. A restart of the source's nova-compute in between still loses that start, and the owner must then hard-reboot the server.

**Test.** `checks/nova --local restore-cold`.
