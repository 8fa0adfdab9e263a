# Planning and leasing references

The simulated night was within 1.4% of its bound, so only fewer bytes could shorten it. Much memory equals blocks of the guest's own
disk. This entry is about who indexes, who refers, and what a plan may count on. All ratios are simulated, seed 1, one run each.

## A third encoding, for round one only

A move was raw or compressed. References are a third `Needs`, which knows the same move without them. Convergence, holding ready and
final copies go on using the plain one, so no pause or throttle rests on references. What a stream measures beside references is
never taken for how resent pages compress. Every figure of `bench/nights targets` is the same as before, to the last digit.

The rehearsal gives a move one `Needs` throughout. With round one's, a media guest that is 95% on disk would resend at a twentieth
of its true rate. So a planned move gets the mean of its rounds (`overAllRounds`).

## Who reads the disk

The first design had each guest's host index its disks. But the store of `kestrel-cached` stands in the other hall: 928 TB would
have crossed the links raw, outside every budget, and within them it would take 18 hours. So a host of the store's hall reads, and the
guest's host fetches the index, which is 1/512 of that. The audit now fails any read from another hall.

Nothing of indexing is logged. A VM is indexed while its host's samples carry a match, which also covers a lost index and a new leader.

## A store that cannot serve everybody

These are 2,000 VMs of `kestrel-cached`, on all its links. They could use 20 GB/s of reads on average, but media guests come in
bursts. The bound is for round one alone, in any order, and resent pages add about 0.01. Without references that bound is 0.420.

| rule | 20 GB/s | 10 GB/s | 4 GB/s |
| --- | ---: | ---: | ---: |
| the bound | 0.247 | 0.286 | 0.331 |
| by gain for each byte read, reserving 1.1 times each move's last rate (1da8113f) | 0.281 | 0.366 † | |
| reserving what its hosts would allow; none waits | 0.277 | 0.343 † | |
| and those that gain most wait for the store, reserving as they wait | 0.270 | 0.311 † | |
| **and other parked moves reserve nothing; "most" is above the mean** | **0.270** | **0.307** | **0.364** † |
| the same, but those that wait reserve nothing | 0.285 | | |

† The preparation ended before the last disks were indexed, so these are a little high.
The night's last minute is a matter of luck: other runs of the chosen rule gave 0.280 at 20 GB/s, and 0.310 to 0.322 at 10, with nearly the same bytes.

The first rule looked self-correcting and was not. A move that the store had slowed reserved little, so more were let in, until 150
crawled along and resent 9% of memory. Letting waiting moves reserve nothing fails too: they never get in, the
order runs ahead of them, and chatter grows eightfold. A limit of 10 times the store's rate on those that wait gave the same as 3.

The order ignores the store. Spreading the guests that read most along it might win the remaining 4 to 7%, at a cost in chatter.

## Generated halls

`waves generate --vms 600 --with cached`, with `--prepare 3h` and without. Racks or hosts hold up 2, 3 and 6 more than the links do.

| seed | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| unprepared | 0.647 | 1.014 | 1.299 | 0.470 | 0.561 | 1.038 |
| prepared | 0.579 | 0.699 | 1.098 | 0.372 | 0.449 | 0.716 |
| share that could be referred | 0.156 | 0.362 | 0.187 | 0.364 | 0.204 | 0.309 |
| share that was | 0.153 | 0.362 | 0.186 | 0.260 | 0.204 | 0.309 |

Seed 4 has a large group and a store with little to spare. With the table's last rule it referred 0.343, and took longer: 0.398.

## What a plan counts on

A measured share counts. A stated one counts only under `--prepare`, for disks that will be indexed by then. The rehearsal has no
store in it, since the night would send pages instead. So all shares on a store are cut alike to what 85% of its rate can serve.

## The lab

The stand-in's round one is worked out from the VM's name, and its disk holds copies of some of it, so real agents index, fetch, refer and miss.
It holds no core for hashing, and its seeds make no index: the leader orders one afterwards.

The first lab referred 0.30 of memory where its simulation had 0.36, and took 23% longer, on cores that were 85% busy. Counting in the source showed
that 1% of pages were given up on, and 11% never offered: each chunk of one stall had halved the offers. A stall now halves them once.
At a scale of 1,024 a chunk stands for 32 MiB, and a lab with references was slower than one without.

Then guests that are 95% on disk still referred only half. Their reads were leased by what their streams had found, which the lease itself limits.
A move now asks by its sample too, and the lab refers 0.353 for 0.360.

The lab is still 19% slower than its simulation: 0.308 for 0.259, with 9% more bytes on the link and one abort. That is one run, on four cores that
other work shared. It had 87 VMs (`bench/cut-site --hosts 6`), one link of 10 Gbps, a store of 5 GB/s, disks cut to their cached part, and `--shrink 8 --scale 256`.
How much of the gap is from the scale, and would show without references too, has not been measured.

## A read lease that followed the stream

An emulated guest of 256 MiB held 134 MB of its disks in long stretches. On a link of 6 MB/s, with an idle store of 80 MB/s, only 77 to 92 MB
crossed as references. A log of the grants showed why: round one begins with the kernel, where nothing matches, so the lease fell from 67 MB/s to 5,
and could only double with each report once the cache began. A lease now keeps twice the most that its move has wanted, as far as the storage has room.
Twelve moves before that, most with a fault, carried 71 to 88 MB. Three after it carried 44, 47 and 45, and what they still missed was the store's limit.
A larger fixed slack was not tried, since every move would then hold more against seeds.

## The fetch of an index

A fetch runs from the store's hall to the guest's, so it meets only moves that go back. One that began during a fetch took the link to 109% of
its budget for up to a second. A fetch is now held on every link that it might cross, and no lane is raised into it.
