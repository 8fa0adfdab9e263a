# `CPUs=4` in `dedicated` limited nothing

**Found by** a model-run test of the manual. A host with `cpus=4` was given two VMs with `CPUs=4`.

**Cause.** Nothing compared the names, and one that a host leaves out limits nothing there.

**Fix.** Two spellings of one name are refused. A name that no host states is told of in a warning.

**Test.** `SiteReaderTest.aDedicatedNameIsSpeltInOneWayAndOneThatLimitsNothingIsNamed`.
