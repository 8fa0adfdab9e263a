# Compression leaked a guest's memory through sizes

**Found by** a reading of the manual, which had stated the risk since compression was added.

**How it showed.** In the codec alone, two pages with a 32-digit token and a guess at it take 66 bytes if the guess is
right and 88 if it is wrong. To see it on the real system, twelve QEMU guests of 32 MiB moved one by one between real
agents at 0.1 Gbps. Each held the same 8 MiB of text, with a secret and, 8 KiB after it, a guess: six right and six
wrong. A TCP proxy counted the link's bytes, and `/v1/vm` gave `wire_bytes`.

| secret | setting | right, kB on the link | wrong | right, kB in status | wrong |
| --- | --- | --- | --- | --- | --- |
| 64 KiB, idle guests | on | 2,592 to 2,603 | 2,613 to 2,615 | 2,591 to 2,601 | 2,609 to 2,616 |
| 32 digits, on crowded cores | on | 2,663 to 2,804 | 2,677 to 2,727 | 2,657 to 2,804 | 2,672 to 2,722 |
| 64 KiB, idle guests | the new default | 8,599 to 8,623 | 8,604 to 8,619 | 8,578 to 8,602 | 8,580 to 8,596 |

So one move tells a large secret apart every time, for a viewer and on the link. A short one hides in the noise of a
move's total, which comes from the empty sections of a guest that waits. The sizes of single batches were not tried.
Events, reports and metrics were not read.

**Cause.** A batch holds many pages, and compression was on by default.

**Fix.** Memory is compressed only where the files ask for it, for the site or for one VM. Hiding the figure from viewers
would leave the link, and padding only raises the number of guesses needed. The log holds the setting itself and not its
absence, so stored state opens as it was. Imports write `false`, and generated halls `true`.

**Test.** `SizeLeakTest`, and `ImportCommandTest.readsAWorkbook`.

**Cost.** `waves simulate` of `kestrel-real`, whose files name no setting, takes 4 h 55 min (ratio 1.028). With
`compression: true` it takes 2 h 10 min (0.453), as it did by default. Such a site must add that line.
