# Files that drop a silent host make its rack safe

**Found by** seed 103779 of `bench/faults`, and then shown on real processes, once with and once without the trigger.
An empty host's agent died, and a guest was booted there. The rack was rightly unknown. After a `survey` of files that lack
the host, `waves racks` called it safe to power off.

**Cause.** `RackCheck.outsiderDoubt` passes over a host outside the files that is not connected, not awaited and was last
heard empty. So dropping a host does what only `resolve --host-off` should.

**Fix.** The log keeps the hall and rack of a host that files drop. While that host is silent and not declared off, its rack
is unknown, whether it fell silent before or after the drop (seed 205623). A silent host that no files ever listed counts in
every rack. `resolve --host-off` now takes a host outside the files.

**Cost.** Earlier formats did not keep the rack, so a silent host that was dropped before the upgrade counts in every rack.

**Test.** `SafeRacksTest.aSilentHostThatFilesDropKeepsItsRackUnknownUntilItIsDeclaredOff`.
