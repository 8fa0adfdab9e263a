# A host that files dropped hung its rolling drain

**Found by** a model-run test of commands.

**How it showed.** The drain stayed "running", and named no remedy.

**Cause.** A host outside the inventory had no verdict.

**Fix.** It is empty if its agent lists no guest, or it is declared off. Otherwise the drain is blocked, and names `resolve --host-off` and
`--skip`.

**Test.** `EmptiedHostsTest.aHostThatFilesDrop…`.
