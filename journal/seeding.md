# Seeding disks: the schedulers' side

## The problem

`kestrel-disks` has 655 TB of disks that must move, 426 TB once compressed. That is 8.45 hours of the links' whole budget, and the
night has 6. Only an attempt could hold a lease, and any restart ends an attempt.

## The design

| question | choice | why not the other |
| --- | --- | --- |
| What is logged? | One transfer for all of a VM's disks, with no incarnation. How far it has come stays with the disks | Progress in the log could be ahead of a disk that lost power. |
| Who says which disks there are? | The listings, which the log keeps. Files stand in only until the first | A disk that files omit would be left behind. |
| When is a place reserved? | For every VM at once, from a plan of the whole evacuation | One at a time, seeds fill hosts that the plan needs for VMs with no disk. |
| Which plan? | One of the leader's own, apart from the dispatcher's | The dispatcher knows only VMs that are due. The price is a second plan, on sites with disks. |
| How is it leased? | In turns. A turn is a page in the same book of leases, between one incarnation of each agent | 6,331 idle seeds would each hold lanes and a logged allowance. |
| Does a cancel delete seeds? | Not while `prepare` is in force | A night that is put off would cost days of copying. |
| When does a seed change hosts? | Only once a plan has found another, and later the more it holds | A leader that is cut off from a hall would otherwise delete every seed. |
| When is it freshened? | Once its lack, as a share of its guest's memory, times its age passes 120 s | Each turn sends the hot blocks again. By reckoning, turns every 10 minutes would cost 7 TB an hour. |

Only the chosen ones were built, but for the two orders below.

## What it gives

`waves simulate kestrel-disks`, seed 1, one run each. Every promise held.

| run | preparation | night | of the floor | disks in the night |
| --- | --- | ---: | ---: | ---: |
| `--prepare 10h` | seeded after 8.70 h; 436 TB | 8,047 s | 0.467 | 3.1 TB |
| unprepared, each VM follows its seed | | 54,934 s | 3.188 | 426.5 TB |
| unprepared, VMs that talk wait | | 39,292 s | 2.281 | 433.0 TB |

The disks and the memory, each once and compressed, need about 38,000 s. So the last run is 3.4% over that. It had 33 aborted attempts, which were not traced, and its
99th percentile pause was 146 ms, against 54 ms when prepared. The prepared run was made before VMs waited.

## What went wrong

**Each VM following its own seed was 45% slower than its bytes need.** The 2,669 VMs whose disks stay left in the first half hour, and their
chatter with those that waited took up to 2.1 of each link's 5 GB/s, for hours. I had expected the plan's order to hold them back. But a unit
that cannot start is passed over, so the order meant nothing.

Now a unit whose move would add chatter waits while disks that are due can fill the links. The cost is that a night which is cut short
has moved few VMs, though their seeds are not lost. Seeding in the dispatcher's order, with the moves just behind, would avoid that. It was not built:
that order changes with each plan, and the largest disks must begin hours before their turn.

## Not done

- A VM that is shut off does not move. It keeps a seed that it has.
- `disk_mb_s` and `read_mb_s` are kept through the lease, by the measured compression. So they do not hold back reads that send nothing, such as
  checks by hashes, nor the late writes that an attempt carries.
- A plan from files or a survey counts disks as raw, since nothing has measured them.

## What becomes of a seed

A seed reserves its VM's memory, cores and disk space on one host. Unless its group is split, it gets the bandwidth that moves leave: first the seeds of VMs that are
due, then those being prepared, then those that have gone stale. It goes on from where it was after any restart, failover, cut or abort.
`pause` stops it. While due disks fill the links, VMs that talk to others wait, unless they have a window or were moved `--first`.

| what happens | the seed |
| --- | --- |
| a disk is full or failing, at either end, or a file is in its way | is kept and tried again. Its VM is `blocked`, with the reason. A host that cannot write a local disk's seed counts as failing, below |
| its move is cancelled | is deleted, unless `prepare` is in force. That lasts until `prepare --end`, or until the halls change |
| its VM is deleted, runs on another host or gets other disks | is deleted. A guest that is only shut off keeps it |
| its host cannot take the VM | begins again on a host that can: at once if the VM is due, or after 30 s if that host is only silent or failing, or else after an hour. The time that it took to copy is added to a wait |
| its switchover is reverted | is never used again, since the guest may have run on it |
| its VM is blocked, and its room would let another VM with disks move | is given up |
| the schedulers are wiped or restored, and forget it | is listed as set aside. The VM's next seed on that host starts from it, with a check. If it was in a move, that seed sets it aside and starts afresh |
| its guest lands | is the guest's disk. The source's image is **set aside**, and takes space there until you delete it |
