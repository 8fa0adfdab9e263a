# After two stalls at the source, `return` puts a VM on another host than its own, and reports plain success

**Open. Found by** a model-run test of b41f9d86 on real processes. Nothing has been built. Class names are those of that release.

**Fault.** `web` is evacuated from `a-1`. In its return, the agent of the host that it leaves stalls for 1 s in two switchovers. `a-1` is sound and empty throughout.
The third attempt goes to `a-2`, in another rack. `return --watch` says "Done: 1 of 1 VMs moved", exits with 0, and never names `a-2`. It showed in 2 of 2 runs. Without the stalls, `web` returns to `a-1`.
It also happened with no injected fault, on busy libvirt hosts after `drain --hall`. That `return` printed "sends them back to their own hosts" and "8 moved, 0 left", and `why` said only "A drain has moved it".

**Promise.** `return` takes VMs to their old hosts where it can. Only "a VM whose old host cannot take it goes to another host".

**Cause.** After two failures `FailingGuests.divert` makes the VM shun every host that it has tried, whichever end was at fault. A return's host is only a preference, so the next attempt takes another.

**Right.** Do not divert a VM from its own host for failures that say nothing against that host. If a VM does land elsewhere, name it and both hosts at the end of `--watch`, in status and in `why`. `move --back` may do the same.

**Test.** `checks/known/run answers/return-leaves-a-vm-on-another-host-and-does-not-say-so`, which is expected to fail.
