# A late drain exited with 0

**Found by** a model-run test of commands.

**How it showed.** Its host became empty after the deadline, by a shutdown or an agent's return.

**Cause.** The last switchover was held against the deadline.

**Fix.** The leader logs each host when it first finds it empty, before any read says so (`EmptiedHosts`). That time counts too.

**Test.** `EmptiedHostsTest.aHostThatIsFirstFoundEmpty…`.

**Cost.** An unwatched drain is checked once a second, so one that ends in its last second can count as late.
