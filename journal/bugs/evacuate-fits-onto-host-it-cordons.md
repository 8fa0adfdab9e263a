# `evacuate` said "Fits" by a host that it then cordoned

**Found by** a model-run test of the operator's tools. The files renamed a cordoned host. The log cordoned the new name,
and a VM was blocked for room at once.

**Cause.** The preview went by the cordons from before the files.

**Fix.** Both use `AddedHosts.perhapsRenamed`.

**Test.** `NewFilesTest.aHostThatTheFilesWillCordonTakesNoVm`.

**Cost.** While a host is cordoned, `/v1/measurements` lists every host with its rack.
