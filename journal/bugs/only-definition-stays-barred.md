# A returning destination barred, or removed, a shut-off VM's only definition

**Fixed. Found by** `bench/faults --cold`, seed 93000395 of 6fdf9746.

**Cause.** The destination lost power after the commit and was declared off, and the owner then undefined the VM at its source. The leader reverted the commit by itself,
since it took both copies for lost. A process dies with its host, but a definition does not. The destination came back to a reverted attempt, and so barred the definition
that it had released. Had it not released it yet, it would have removed it.

| option | result |
| --- | --- |
| Log the attempt as landed, and have the destination lift its bar. | Rejected. If the operator has defined the VM elsewhere meanwhile, a second definition would be released, with its autostart. |
| Turn the revert into a landing when the destination returns. | Rejected. No other outcome changes after it is final, and the records of the move have been undone by then. |
| **Keep the commit, as for a guest whose newest disks are on that host.** | The VM stays in doubt. It lands when the destination is back, unless the operator gives that definition up with `waves resolve VM`. |

The price is that the source's rack is not safe until one of those two happens.

**Test.** `ColdMovesTest.aDestinationThatWasDeclaredOffKeepsTheOnlyDefinition`, with the bar lifted and not.
