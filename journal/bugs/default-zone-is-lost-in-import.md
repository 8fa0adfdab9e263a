# `import openstack` lost Nova's default zone

**Found by** a model-run test of the operator's tools. With `--from nova`, an empty host of that zone became a
destination.

**Cause.** Only aggregates gave hosts a zone, and the default zone has none.

**Fix.** Every host that no aggregate gives a zone is put in the zone that the servers on such hosts name. If they name
none, or several, the hosts are listed.

**Test.** `ImportCommandTest.anEmptyHostOfTheDefaultZoneIsEmptiedWithIt`.

**Cost.** None.
