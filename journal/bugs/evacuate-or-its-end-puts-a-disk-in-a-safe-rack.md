# Ending an evacuation put a disk in a safe rack

**Found by** a model-run test of the core.

**How it showed.** A store stood in two racks, and the evacuation of one kept a drain's disks off it. The other was called safe, and served a disk once the evacuation was ended.

**Cause.** A store that was barred for any reason reserved none of its racks.

**Fix.** Such a store reserves each rack that does not itself bar it. So does the `moves_to` of any store of the hall, which an evacuation of another rack would fill.

**Test.** `ServedDisksTest.aRackIsReservedWhileOnlyAnotherRacks…` and the next.

**Cost.** Such a rack is safe only once it is evacuated too.
