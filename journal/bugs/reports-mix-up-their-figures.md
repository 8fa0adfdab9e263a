# A report had the pauses of another, or lost its own

**Found by** `bench/faults`, once it held each night's and each drain's figures against the hypervisors'.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A drain reported 18.8 s for a guest that it had never paused. | Drains that wanted a VM together shared one journey, so the later took over what the earlier had done. | Each drain has its own. | `LoggedCostsTest.aLaterDrain…` |
| A drain's report lacked a pause of 14 s. | The guest's move had failed, and it was then deleted and left out of the files. Only an evacuation's attempts kept such a row. | So do those of a drain that is on record. | `LoggedCostsTest.aDrainKeeps…` |
| A night repeated the pauses and bytes of the return that it had interrupted. | A return from several halls leaves the journeys standing, for their hosts. | Their costs are cleared. | `ReturnFromHallsTest.theNightThatInterruptsIt…` |

**Cost.** A VM that several drains want at once has a journey for each in the snapshot.
