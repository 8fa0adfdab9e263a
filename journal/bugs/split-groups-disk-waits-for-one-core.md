# A split group waited for a disk that one core was compressing

**Found by** `bench/faults`, disks 8000037 and 8000181 of abb7adee. A group that was found in both halls stayed split for 177 s, of a limit of 150.
Its 30 GB disk crossed at 230 MB/s, and put 58 MB/s on links that had 3,500 free.

**Cause.** A seed between halls was always compressed, however few cores its source could spare.

**Fix.** The seed of a split group goes raw if its share of the links would carry more than its source's cores compress.
Other seeds stay compressed: no promise rests on their speed, and the plan counts on the room that they leave.

**Test.** `SeedingTest.norIsItCompressedOnCoresThatAreSlowerThanTheLink`.

**Cost.** Such a disk puts all of its bytes on the links.
