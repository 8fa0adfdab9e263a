# A group that had been out and back stayed in a rack being emptied

**Found by** a model-run test of the core. Files corrected a host's rack to one that `evacuate --rack` had named. Its
grouped VM was not asked for, and status said Done.

**Cause.** The VM's old move back was cleared, but as a newcomer it took the same from a mate on another host.

**Fix.** A mate's finished move back does not lead a VM that is on a host to empty. The whole group is asked for.

**Test.** `TurningUpTest.aGroupThatOnceWentOutAndBackLeavesAHostThatFilesPutInARackToEmpty`.

**Cost.** None.
