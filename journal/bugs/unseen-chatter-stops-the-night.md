# Chatter that no file or sample shows stops a night

**Open. Found by** nights with no flow samples and no true traffic data ([chatter](../chatter.md)). The waiting VMs are
`blocked` with the remedy, and go on once samples, labels or data come.

**Why it stays.** Counters show how much chatter there is, but not whose. Any further move may crowd the tenants. The only other source of
knowledge is trial: move a VM, read the step in the load, and move it back unless the step shows that its peers are there.

That was tried on a model of the graph alone, outside the product. It has apps of eight in random order, 31 Gbps for
chatter, and 50 Gbps at the peak of a blind order, as in the test. It is kind to the search: all VMs talk alike, and the
search knows how much. Each cell is the halls emptied of ten, within 50 migrations a VM, and the migrations a VM that
they took.

| VMs | tenants steady | noise of 0.1% of the link | of 1% |
| ---: | --- | --- | --- |
| 96 | 10; 3.6 | 10; 3.6 | 10; 2.4 |
| 600 | 10; 3.3 | 10; 1.9 | 0 |
| 9,000 | 10; 3.2 | 0 | 0 |

With twice the chatter it took 4.6 to 7.4 migrations. So trial works only while one VM's traffic stands out of the
tenants' noise, and it needs a reading for each commit. It was not built into the product. It would pause guests several
times over, and send them back unasked into the hall being emptied, so that no rack could be called safe meanwhile. Flow
samples give the same knowledge with no move.

The guard for few samples still does not cover a plan made before any arrive.

**Test.** `RoomNightsTest.withNoDataAndNoLabelsItEmptiesTheHall`, expected to fail.
