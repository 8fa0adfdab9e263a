# A move to a VM's own rack is dropped during a drain

**Open. Found by** a model-run test of the core, with no fault. While a drain has a VM's host out, `move VM --to RACK` with its own rack says that nothing needs to move. The drain then takes the VM to another rack.

**Cause.** `TargetedMoves.move` records no target that holds the VM's present host, even if that host is out. Nothing has been built.

**Test.** `TargetedMovesTest.aMoveToItsOwnRackStandsWhileItsHostIsDrained`, which is expected to fail.
