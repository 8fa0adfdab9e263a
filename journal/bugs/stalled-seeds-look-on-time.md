# An evacuation stayed "On time" while its seeds got nowhere

**Found by** the model-run outside check. The only link passed no byte for 100 s while three VMs waited for their seeds, and every read promised the end in 10 s.

**Cause.** The watch for a forecast that stands still ran only while some pre-copy was being tried.

**Fix.** It also runs while a VM waits for its seed and no seed has gained a megabyte in 10 s. Running it during all seeding was rejected, because a long seed that is sound need not shorten the forecast.

That passed in the simulator, and failed on real guests. The first guess was that a copy's rests between its tries restarted the watch's minute. Those were bridged, and it failed again.
The record then showed one read with no forecast, during a new plan, and that moment restarted the minute too. No gap of under 15 s does so now, whatever its cause.

**Tests.** Two in `HeadlineTest`, three in `StandstillTest`, and the item `stall-seeding` of `checks/real-promises`.
