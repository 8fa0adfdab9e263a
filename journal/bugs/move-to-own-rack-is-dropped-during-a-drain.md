# A move to a VM's own rack was dropped during a drain

**Found by** a model-run test of the core, with no fault.

**How it showed.** While a drain had a VM's host out, `move VM --to RACK` with its own rack said that nothing needed to move. The drain then took the VM to another rack. The same held for its own hall, and its own host.

**Cause.** `TargetedMoves.move` recorded no target that held the VM's present host, even if that host was out.

**Fix.** The target is then the rack or the hall without that host, so every rule that asks whether a target is met stays as it was. A target with no other usable host is refused, with the drain as the reason.

**Cost.** `Membership.Target.but_host` is a new logged field. If the drain ends first, the VM still moves to another host of its target.

**Tests.** `TargetedMovesTest.aMoveToItsOwnRackStandsWhileItsHostIsDrained` and `TargetedMovesNightsTest.aVmThatIsSentToItsOwnHall…`.
