# What the outside check found

[checks/README.md](../checks/README.md) has the method, and [runs/lab.md](runs/lab.md#the-outside-check) an older set of runs.
A seed does not fix the timing, so the proof of a cure is a unit test, and not a second run.

## What is promised, and what checks it

The ids in the last column are items of `checks/promises`. Those marked "real" belong to `checks/real-promises`, which also applies most of the common items to libvirt guests.
A model that wrote none of the product drew up the list, from the brief and the manual.

| promise | made in | checked from outside by |
| --- | --- | --- |
| one host runs a VM; a commit needs the full state; a failed move leaves it at its source | brief | `one-copy`, `full-state`, `source-kept`, `pause`, `guest-saved`, `resolve`, `host-off` |
| no second passes a budget, in a failover or while seeding; old leases lapse | brief, disks | `budget`, `lowered-budget`, `leases-lapse`, `wrong-clocks`, `turns-raw` |
| an acknowledged request survives; reads are fresh | brief | `durable`, `order`, `once`, `settings`, `fresh-status`, `replicas-agree` |
| nothing is dropped silently; each move ends | brief | `arrives`, `emptied`, `refusals`, `reasons`, `id-reuse`, `event-moves`, `true-reason` |
| no group stays split | brief | `groups`, `split-limit`, `split-finishes` |
| tenants keep their room, their throttle limit and their ban on compression | brief, promises | `room`, `throttle`, `limits`, `kept-raw`, `references` |
| a safe rack holds no guest, is sent none and serves no disk | promises | `safe-racks`, `racks-stay-safe`, `reserved`, `silent-host`, `never-seen`, `served-racks` (stores only) |
| placement rules and windows | promises | `placement`, `needs`, `spread-racks`, `windows`, `disk-space` |
| an empty host stays empty; a rolling drain keeps its number; drains survive | commands | `empty-hosts`, `at-once`, `drains-kept`, `drains-end` |
| the right disks move, whole; the source's is set aside after the landing, and deleted only on a command | disks | `disk-whole`, `set-aside`, `disks-kept` |
| a seed survives faults, stops for a pause, keeps to its rates and is cleared away | disks | `seeds-survive`, `seeds-paused`, `seed-rates`, `seeds-cleared`, `disks-shown` |
| new and ended guests are noticed | concepts | `found`, `gone` |
| events, reports, status codes and access | API, commands, security | `events`, `event-*`, `report-*`, `status-codes`, `access`, `revoked` |
| schedulers recover, and can be replaced | runbook | `recovers`, `one-leader`, `full-disk`, `replaced`, `snapshots` |
| a guest arrives running, paused, shut off or saved, as it was; a still guest never runs on the way | brief, shut-off VMs | real: `state-kept`, `kept-still`, `one-copy` |
| at most one host can start a shut-off VM, and with its newest data | brief, shut-off VMs | real: `one-start`, `disks-intact` |
| a shut-off VM is a row of the ledger: it switches over with its group, obeys commands, and keeps its rack from being safe | brief, shut-off VMs | real: `groups`, `obeyed`, `fresh-status`, `reasons`, `event-moves`, `report-moves`, `safe-racks` |
| no flushed write is lost on RBD, block devices or files, and their bytes keep to the budget | brief, Ceph, block devices | real: `disks-intact`, `budget`, `lowered-budget`, `leases-lapse` |
| Ceph's rack is safe only once nothing uses it; the guests write on when that cluster is off | brief, Ceph | real: `ceph-rack`, `state-kept` |
| status shows `RUNS_TWICE` and `STALLED` when they hold, and only then | brief, commands, runbook | `false-alarms`; real: `twin-shown`, `stall-seeding`, `stall-pre-copy` |
| an owner's start during a switchover fails; a start, stop or edit at any step harms nothing | brief, shut-off VMs | real tries starts, but none met a bar in the runs below. `checks/shut-off-guests` and `checks/idle-guests` aim at each step |
| belongings go along; a taken name is resolved; no key crosses | brief, belongings | nothing here; `checks/belongings` and `checks/zoo` |
| clones stay clones; old images go to the trash; `return` leaves disks in the new cluster; a stalled, full or dead cluster | brief, Ceph | nothing here; `checks/ceph` and `checks/disks` |
| `waves leave`, sleeping guests, iSCSI, the other four troubles, how soon a boot shows | shut-off VMs, commands, promises | nothing here |
| a sick leader hands over; a flooding client gets 429; a backup restores; old data folders open; every rate and CPU figure | brief, runbook | nothing here; benchmarks, integration tests and `tools/upgrade-check` |
| a seed's exact place after a fault; a full disk | disks | nothing here |
| drains' priorities, `--when-empty`, checks after a move, invitations, a restore of every scheduler, OpenStack | commands, deployment, runbook | nothing here |
| 9,000 VMs in six hours, convergence at scale, 600 moves in a failover | brief | nothing here; they need a whole hall |

## Real guests of every state and storage

**The problem.** The stand-ins of `checks/promises` always run and have no disk content, so no record of clients under faults had a paused, shut-off or saved guest, or an RBD or block disk.

**The choice.** Shut-off stand-ins would have been cheaper to run, but would have left the agent's libvirt and Ceph code out, and the GONE race below was in the agent. So `checks/real-promises` uses the hosts of `checks/ceph`.
Its witness turns libvirt's files and QEMU's events into the evidence that a lab's hypervisor writes, in which "running" means "surely this host's". The existing items then judge every kind of guest unchanged.

Every run is listed. All guests were emulated. The check had six cores of a 32-core machine, which other work also used. Until `kinds` 5, a stand-in scenario ran on the same six.
The check was still being written during the first four runs of `kinds`, so those are not repeats of one check. One more attempt was stopped during its set-up, and two never started.

| run | commit | load, at most | result |
| --- | --- | ---: | --- |
| `kinds` 1 | b41f9d86 | 248 | **failed** `recovers`, and the judge then crashed. The check allowed a read 3 s, where the manual allows 4. It also found that `waves racks` never listed a store's `own_racks` |
| `kinds` 2 | b41f9d86 | 219 | **failed** `reasons`: a saved VM was called `GONE`. 33 items passed, but no guest switched over under the faults |
| `kinds` 3 | b41f9d86 | 206 | **failed** `false-alarms`, for a brief `STALLED`. **Failed** `pause` (1.05 s) and `arrives`, for lack of CPU: most live switchovers were given up at their limit. `under-fire` was unknown |
| `kinds` 4 | 23889152 | 280 | **failed** ten items. Three runs shared the six cores, 11 switchovers were given up at their limit, and the hall was not empty when the record ended. Nine failures follow from that. `reasons` showed the `GONE` race again. No guest ran twice, and no reading found a disk harmed |
| `headlines` 1 | b41f9d86 | 247 | **failed**: with the link dead for 100 s during seeding, status stayed green and "On time". `twin-shown` passed |
| `headlines` 2 | 23889152 | 280 | **failed** `stall-seeding` likewise, and `stall-pre-copy`: `STALLED` came after 66 s, but was red and "Behind the deadline", with 26 minutes to go |
| `kinds` 5 | c71abc74 | 147 | passed all 35 items, in 517 s, with 6,012 calls, 19 faults and 28 switchovers, of which 15 came before the faults ended |
| `headlines` 3 | a3be0342 | 134 | **failed** `stall-seeding` and `stall-pre-copy`, after the cures below. Status stayed green and "On time" through both cuts, and in each some VM still waited for its seed. `twin-shown` and `false-alarms` passed. 421 s |

| what the check found in the product | cure |
| --- | --- |
| `waves racks` never listed a rack that holds only storage, though the Ceph guide says to wait for it | 328c5137 |
| a guest that was shut off or saved while its agent listed the host was in neither of the agent's lists, and was called `GONE` for over a minute | 9da8265c |
| any moment without a forecast was shown as `STALLED`, even while the link was full | 0369ea85 |
| seeds that got nowhere were never a stall | 73f61dea was meant to cure it, but `headlines` 3 still shows it |
| a stall was red, where the manual says amber | 3cc48ce8, which no run here has confirmed |
| the manual says that status shows a boot about a second late. In `kinds` 5 a start or a stop of a libvirt guest showed 2 to 32 s late | none. No item tests it, and it was not measured on an idle machine |

A pass of `kinds` 5 does not prove the cure of the race, since the race needs an owner's stop inside a listing.

Three wrong guesses shaped the workload. The storm's operators cancel so often that no real seed ever finished, so the run now prepares first, and one operator sends each resting VM to the other hall.
A cordon of the only destination deletes every seed, as the manual says, so nobody cordons. And a storm in which nothing switches over passes nearly every item, so `under-fire` now calls such a run unknown.

## Every scenario at b41f9d86

Each ran once, with a fresh seed, on six cores that it shared with the runs above. The machine's load reached 127 to 280.
No run put a guest on two hosts, lost a guest or a command, passed a budget, or wrongly called a rack safe.

| scenario and seed | result |
| --- | --- |
| `disks` 125965 | **failed** `recovers`: a host was not emptied in 120 s, so 19 items were unknown. Restarted schedulers queued 11 to 18 s for a core in their first 4 s, summed over threads, and status once gave no answer for 48 s. VMs were still landing, so this is put down to lack of CPU. The self-test of `empty-hosts` also failed on the record that was cut short |
| `distant` 100156 | **failed** `pause`: a guest stood for 15.7 s while one scheduler was rebooted and another cut off. It ran 5.1 s after the last fault, where 5 s are allowed. The rebooted scheduler had run for 1.3 s and queued for 11.7 s, so this too is put down to lack of CPU |
| `storm` 126557, `crashes` 106281, `drains` 108560, `five` 100349, `steering` 123618, `staged` 119244, `churn` 102436, `racks` 107683, `return` 127396, `defects` 120885, `ruled` 125500, `published` 108133, `targets` 132376, `snapshots` 105284 | passed every item that the checker then had |

The item `false-alarms` was written later, and applied to those records. `RUNS_TWICE` appears in none. `snapshots` fails it with one read of `STALLED`, under a budget of 0, a few seconds after three VMs had landed.

`disks` ran a second time, at a3be0342 with the fresh seed 110395, beside `headlines` 3 and at a load of up to 134. It passed all 54 items. That fits lack of CPU as the cause of the first failure, and does not prove it.

## The scenario `disks`

The first two runs of `disks`, at a5b7a042, found four faults. None harmed a guest or a disk, and all are fixed.

| seed | how it showed | what was wrong |
| --- | --- | --- |
| 1 | `recovers`: the run never began | [a survey warned of disks that move](bugs/survey-warns-of-disks-that-move.md) |
| 2 | `report-costs` | [disks' writes were charged as memory](bugs/disk-writes-charged-as-memory.md) |
| 2 | `disks-shown` | the lab's stand-in called a disk seeded once it was read, 2 s before it was flushed |
| 2 | no item; the run's length | [seeds stood still while leaders kept changing](bugs/seeds-stall-after-failovers.md) |

Eleven older scenarios ran once at ff27627f, on four cores of a machine whose load reached 60. Seven passed every item. These did not, and nothing was changed for them:

| run | failed | what is known |
| --- | --- | --- |
| `snapshots` 225045 | `lowered-budget` | two seconds held 123.96 and 125.15 MB under a budget of 125, of which 1% was to be spared. The cause is not known |
| `crashes` 201852 | `lowered-budget`, `wrong-clocks`, `report-costs` | one second held 124.89 MB likewise. The other findings came after a sleeper woke 13 s late |
| `five` 205251 | `lowered-budget`, `kept-raw` | all findings came after a sleeper woke 18 s late |
| `ruled` 223996 | `report-costs` | a pause of 909 ms, in which the source and the majority were frozen, is reported only as at least 123 ms |

## Every scenario at 748b755, with compression

Each row is the only judged run at that commit. The first thirteen ran side by side, each on an idle virtual machine with four AMD EPYC cores.
No run put a guest on two hosts, lost one in a move, lost a command, passed a site's budget, overstayed a pause with no fault to excuse it,
wrongly called a rack safe, broke a rule or a window, or compressed where that was forbidden. No item was unknown, and each noticed its spoilt records.

| scenario | seed | a sleeper woke late by, at most | pass | fail |
| --- | ---: | ---: | ---: | --- |
| `storm` | 301 | 26 ms | 39 | |
| `five` | 302 | 411 ms | 39 | |
| `snapshots` | 303 | 115 ms | 42 | |
| `crashes` | 304 | 64 ms | 39 | |
| `steering` | 305 | 24 ms | 44 | |
| `staged` | 306 | 17 ms | 38 | |
| `churn` | 307 | 22 ms | 38 | |
| `racks` | 308 | 16 ms | 36 | |
| `return` | 309 | 25 ms | 39 | |
| `defects` | 310 | 1,004 ms | 38 | |
| `distant` | 311 | 100 ms | 37 | |
| `ruled` | 312 | 42 ms | 40 | `lowered-budget`, `report-costs` |
| `published` | 313 | 32 ms | 41 | |
| `machines` | 314 | 18 ms | 36 | |

Neither failure was a starved machine's, and neither item was changed.

- **`lowered-budget` found a gap in the promise.** The halls were cut apart at 43.46 s, and a budget of 0 was acknowledged at 43.55 s. The cut healed at 46.66 s,
  and a destination's reply that it had held landed: 48 real bytes, or 12,288 at the lab's scale, 3.12 s after the acknowledgement. The manual at that commit
  excepted only an agent that is frozen and cut off at once, and none was frozen. No lease can recall what is already on a path.
- **`report-costs` asked more than the manual did.** The report gave `writer` 2.27 s of throttle, of 10.37. Its source's agent was killed during the first attempt, and
  2.27 s is just the second attempt's. The manual said that such an attempt's throttle is lost. The item forgives only the spell in which the agent died.

At c83d4da, which rests the hall for each switchover in a lab on few cores, `storm` 301 was run again on three cores. All 39 items passed.

Since 33d2dbd such an attempt is charged. With it, and the same items, `ruled` 312, `storm` 301 and `crashes` 304 were run once each on three or four cores, and passed all 42, 39 and 39.
In that `ruled`, `writer`'s agent was again killed under a throttle, and the attempt was charged 5.4 s of 5.6. The held reply is not cured, and `lowered-budget` passed by timing alone.
The manual now states that exception, and the item still allows no such byte.

### On separate machines

Each scheduler had a machine of two cores, and each hall one of four, about 2 ms apart. The halls' clocks were kept within 0.3 ms. In 150 s the agents were killed 14 times
and frozen 22 times. Each scheduler's machine lost power once, which dropped its unsynced writes; the high-water mark was deleted, but the machine did not boot. One scheduler
was frozen. The network was partitioned six times: three times round one scheduler (once one way), once round the majority, and twice round a hall. At the end all three
schedulers lost power together. There were 76 switchovers.

A first try sent no command and was not judged, by the fault of its set-up. Its credentials folder held certificates for other addresses, and a power loss emptied the
site's files, which had not been synced.

### What the new items showed on the way

| run | what was wrong | cure |
| --- | --- | --- |
| `published` 1 | a survey within 3 s of a failover exited with 1, saying that a sound hypervisor did not answer | cf1b465; no item asks for it |
| `published` 1 | the check's own: its survey of 40 s was too short to measure the guests, and its repeat found the first one's file | it now has 90 s |
| `churn` 307 | the check's own: `event-racks` took a `FOUND` in a safe rack for a breach, though `RACK_UNSAFE` came next, from the same record | that one order is allowed |
| `staged` 306 | the check's own: once its memory compressed, the group could commit at once, and two items had no case | that group's memory does not compress |

`report-costs` bounds what an aborted attempt may lose by what the links carried. With compression that is fewer bytes than the memory, so the bound is now divided by
the share that the guest's memory leaves. The bound of one stream's rate stands.

## Every scenario at dd61c39

Each row is the only run of `checks/promises --scenario NAME --seed N` at that commit. Four ran side by side on a 32-core AMD EPYC
whose load reached 87. No run put a guest on two hosts, lost one in a move, lost a command, passed a site's budget, overstayed a pause
with no fault to excuse it, or wrongly called a rack safe. The schedulers spared 1% of each budget, and were judged by the other 99%.

| scenario | seed | cores | a sleeper woke late by, at most | pass | fail | unknown |
| --- | ---: | ---: | ---: | ---: | --- | --- |
| `storm` | 301 | 3 | 148 ms | 33 | | |
| `five` | 302 | 5 | 356 ms | 34 | | |
| `snapshots` | 303 | 5 | 145 ms | 36 | | |
| `crashes` | 304 | 3 | 155 ms | 33 | | `lowered-budget` |
| `steering` | 305 | 3 | 66 ms | 39 | | |
| `staged` | 306 | 3 | 85 ms | 33 | | |
| `churn` | 307 | 3 | 142 ms | 32 | | `lowered-budget` |
| `racks` | 308 | 3 | 53 ms | 31 | | |
| `return` | 309 | 3 | 74 ms | 33 | | |
| `defects` | 310 | 3 | 662 ms | 32 | | |
| `distant` | 311 | 3 | 84 ms | 30 | `report-costs` | |

- **`report-costs` found a fault**, [since cured](costs.md#an-abort-before-the-source-is-heard). The report charges one VM 0.84 GiB of the 1.92 that were sent. Its first attempt
  sent 1.08 GiB, of which status had shown 0.79. The majority was then frozen for 4.3 s. A second later, as the source's agent froze, the
  leader aborted the attempt and charged it nothing. It seems that a leader who has not yet heard the source logs no bytes, and never
  corrects that. The abort's reason is doubtful too: "it writes faster than it can be copied now", of a guest that writes 50 MB/s.
- In `crashes` the lowered budgets that held long enough were 0, and no byte arrived under them, so there was no second to judge. In `churn`
  a link timed its arrivals too coarsely to settle a second.

After one more change to the ledger, at 6123b38, `storm` 301 and `steering` 305 were run again on seven cores each. All 33 and 39 items passed.

## What the wider check found on the way

The scenarios `racks`, `return`, `defects` and `distant` were written from the manual, before 4d6dcb5. Seventeen runs came before the set above,
each on three cores at a load of up to 93, and three failed.

| run | item | what was wrong | cure |
| --- | --- | --- | --- |
| `defects` 203 at 4fe2f59 | `cold-moves` | a sound guest, whose only destination started no guest, was listed for a cold move after that host's trial | 51a7d57 |
| `churn` 207 at 0f4b709 | `recovers` | nothing moved for 120 s after the budgets were lowered. That was taken for a dip, and 18 guests queued behind one that waited for its end | 125c81e, `ParkingTest` |
| `five` 215 at 794a97a | `room` | a link carried 110% to 116% of its room for 2 s. With five schedulers on three cores, a new leader had no counters for over 4 s. It took half the budget, which was more than the tenants left | a leader with no counters now takes half the last room in the log ([room.md](room.md)) |

The self-test of `pause` also failed in that last run, by the checker's fault: the guest's true first run fell inside the forged pause.

## Earlier findings

| run | item | what was wrong | cure |
| --- | --- | --- | --- |
| `snapshots` 67 at 83a28cb | `obeyed`, `settings` | a cancel passed over an excluded group, which then moved after `exclude --undo` | e9fa079, `CancelTest` |
| `crashes` 61 at 685c519 and 5e3e956, `snapshots` 75 at 0de4999 | `report-costs` | a clock's leap, and probably a late report, were counted in [a move's costs](costs.md) | 7b19cf8, `CostRecordTest` |
| `crashes` 61 at 7b19cf8 | `room` | a link carried 102.5% of its room for a second, after a leap of the leader's clock | bb3e486, `CountersTest` |
| `crashes` 104 at b0293fe | `report-moves` | a move back that `resolve` took back erased the VM's earlier switchover from the report | 3811946, `LedgerTest` |

The other six scenarios passed at b0293fe (seeds 101 to 107). `crashes` 104 passed at 3811946, but no VM ended on such a revert in that run.

## A live host taken as off

At 4e894ed all seven scenarios passed (seeds 91 and 93 to 98), `live-host` included. Yet the code showed a gap: a new
leader refused `resolve --host-off` only once it had that host's listing.

The first guess was that a quick enough client would get in ahead of the listing. None did, in ten failovers and five restarts
of every scheduler. With the agent frozen for 1 s across the failover, the first try was taken, and six running VMs became
`GONE`. Since 3a0ec69 a new leader waits up to 5 s for the agent. At b0293fe the same trial was refused three times of three.

## Items that failed by their own fault

The first `live-host` waited for six connected hosts, though the scenario's files name five at that point. `steering` 92
timed out there, before any move. It now waits until no agent is silent.

`refusals` skipped every `resolve VM`, since another item judges whether one may be taken. So nothing asked that its refusal give a
reason. That showed when `crashes` 114 began with one, and the self-test spoiled it unnoticed.

## After the last fixes to the servers

At 17af379, on four cores each, `storm` 301, `crashes` 304, `racks` 308 and `distant` 311 passed every item. Nothing had been done about
`report-costs`, so its pass in `distant` is a matter of timing and no cure.

## On the release's code

`drains` 202359 and `churn` 221402 passed. `disks` 207171 failed four items, and `storm` 207412 one. All of these are open:

- The leader counts a moved disk on its old store until a failover or new files, so the night ends "Not confirmed". `DiskDependents.index` rebuilds its map
  only when the files change. By the same code a drain of the new store's rack could call its hosts empty; that was not reproduced.
- Under a lowered budget, one second held 125.15 MB against 125. The cause is unknown.
- A report gave 16.07 s for a throttle of 18.83.
