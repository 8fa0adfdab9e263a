# Files that drop a silent host make its rack safe

**Open. Found by** seed 103779 of `bench/faults`, and then shown on real processes, once with and once without the trigger.
An empty host's agent died, and a guest was booted there. The rack was rightly unknown. After a `survey` of files that lack
the host, `waves racks` called it safe to power off.

**Cause.** `RackCheck.outsiderDoubt` passes over a host outside the files that is not connected, not awaited and was last
heard empty. So dropping a host does what only `resolve --host-off` should.

**Fix.** None has been tried. Such a host should keep its rack unknown until it lists its guests or is declared off.

**Test.** `checks/known/tools/dropped-silent-host-leaves-rack-safe` is expected to fail.
