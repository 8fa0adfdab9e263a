# A hall's drain was done while its storage rack served a guest

**Found by** a model-run test of the manual.

**How it showed.** `drain --hall --watch` exited with 0.

**Cause.** A store counted only against the hosts of its own racks, and this one had none.

**Fix.** A store that a drain takes down, and that stands beside none of its hosts, counts against them all.

**Test.** `OpenFilesTest.aHallsDrainIsBlocked…`.

**Cost.** `--when-empty` runs for none of those hosts meanwhile.
