# An evacuation's report names the host that a later drain chose

**Fixed.** `checks/promises --scenario drains --seed 3` failed `report-moves` for two VMs. The evacuation took `search-1` from a-1 to b-1, and
a drain of b-1 took it on to b-3 52 s later. Its row in the evacuation's report has `to_host` b-3, beside the time, bytes and pause of
the move to b-1. So the host is where the guest runs now, but not where that switchover took it.

The log's `Journey` had no field for the host of its switchover. It now has `switched_to`, which a revert restores with the time.
The check was left as it was. **Test:** `DrainAnswersTest.eachReportNamesTheHostOfItsOwnSwitchover`.
