# The long checks

Each ran once, on cores that other tests shared, at loads of up to 170. Failures come first.

| check | commit | result |
| --- | --- | --- |
| `checks/promises`, `five` 310901 | a13b9110 | **failed** `obeyed`, `settings`, `lowered-budget` and `recovers`. A large command had no answer in 120 s. [Traced below](#the-failures-of-the-outside-check) |
| `disks` 207171 | a13b9110 | **failed** `reasons` and `report-costs`. The check's own self-test then divided by zero |
| `drains`, `storm`, `crashes` 310901 | a13b9110 | **failed** `report-costs`; `no-traces`, in Jetty's `getAsyncContext`; and `pause`, at 1.01 s |
| the whole `checks/nova` | a13b9110 | passed all 73 faults and its first nights, then **failed** in `archive`: "gave up on the end of its tap". That is fixed, and [every part has run since](nova.md) |
| `bench/faults` | | **15 of 10,002 trials failed** ([the seeds](../bugs/untraced-seeds.md)) |
| [a whole hall with faults](whole-hall.md) | a13b9110 | **late**, with every promise held |
| `.ci/run` | 53a59060, f40535b4 | **failed** on a file's format, a nullness error and a type error. All three are mended |
| the scripts of earlier bugs | 56aa311e | 270 of 273 right. `staged-group-split-past-limit` shows, and two set-ups fail as before |
| the ten other scenarios of `checks/promises`, 310901 | a13b9110 | passed |
| `checks/disks`, under each driver | 56aa311e | passed, with 105 moves each |
| `tools/upgrade-check`, from four releases | 56aa311e | passed |

## The failures of the outside check

| scenario | cause |
| --- | --- |
| `five`, `recovers` | The 4 MB command was logged within 6 s, but on four full cores no answer came within the client's 3 s. It failed so again at d139423a, on four cores. |
| `five`, the other items | The check's: [its history lacked the last six commands](../changed-checkers.md#the-outside-check). At d139423a `source-kept` failed too, as the lab was stopped in a switchover. |
| `report-costs`, of two VMs | The check's: it took [a drain's true row](../changed-checkers.md#the-outside-check) for the night's. |
| `reasons` | A guest was in doubt, since the leader changed while its destination was silent. That is [open](../bugs/guest-stopped-while-destination-or-majority-is-down.md), and the check is unchanged. |
| `no-traces` | [Mended](../bugs/broken-event-stream-logs-a-trace.md). |

## Later runs

| check | commit | result |
| --- | --- | --- |
| `.ci/run`, on an idle machine | d139423a | **failed** in `LibvirtDriverIT`, on a race of the driver that is mended |
| lint, and the unit tests | 9974e18c, 096f324f | **failed** on a nullness error, and on an expected failure that had come to pass |
| `.ci/run`, on a crowded machine | 880fa8a5 | one test **failed**, on [a lock that was missed](../bugs/busy-kernel-skips-a-lock.md) |
| the scripts of earlier bugs, on two crowded cores each | a30295d7 to 58303ff6 | 265 of 271 right, and `staged-group-split-past-limit` shows. Five **set-ups failed**, and were right on four cores |
| 38 scripts of later finds in the core and the tools | a9e53e88 | 37 right. `a-later-move-makes-a-punctual-return-late` shows |
| `.ci/run`, idle but for its first five minutes | b2c4c446 | passed |
| `bench/faults` | b2c4c446 | **10 of 7,014 trials failed** ([the seeds](../bugs/untraced-seeds.md#the-search-at-b2c4c446)) |
| `checks/promises`, `disks` 207171, on six cores | b2c4c446 | **failed** `report-costs`, with a throttle of 3.2 s for 4.9, and `kept-raw`, with a guest whose bytes the relays did not see. Both are untraced |
| the same, on four cores, with [its two faults mended](../changed-checkers.md#checkspromises---scenario-disks) | 2e6d66cb | passed all 53 items |
| `storm` 310901 | b2c4c446 | **failed** `reasons`, for the cause above |
| the scripts `stopped-guest-forgotten-at-failover` and `bytes-land-after-lowered-budget` | b2c4c446 | their **set-ups fail**, as before |
| `five`, `crashes`, `snapshots`, `drains`, `return`, `steering`, `defects` | b2c4c446 | passed. The other scenarios, `checks/disks` and a whole hall gave no verdict on this code, for lack of time |
| `tools/upgrade-check`, from four releases | b2c4c446 | passed |

## After the ledger got one kind of request

| check | commit | result |
| --- | --- | --- |
| `.ci/run`, on a crowded machine | b255322d | **failed** in two unit tests: the random logs lacked the new `leave` command, and one test expected a cloud's hosts in an order that is not promised |
| its integration tests, on a crowded machine | b255322d | **2 of 682 failed**, both in `LibvirtDriverIT`. One was a race after a cancel, which is mended. In the other a guest's clock was not set forward after its pause, which is untraced |
| the 15 scripts of bugs that were found in 7eb84657 | 0facd309 | 14 right. The **set-up** of `agent-freezes-guest-on-stalled-ceph` **failed**, as `ceph osd pause` held up no write. In four more runs it failed so once, with the guest writing throughout. In the other three a write waited 40 s, and the guest's CPU at most 15 ms |
| `waves simulate` of `kestrel`, `kestrel-real`, `huawei`, `kestrel-three`, `kestrel-fast` and `kestrel-wire` | 0facd309 | ratios of 1.038, 0.453, 1.033, 1.040, 0.639 and 1.146, with every VM moved and every promise held |
| `.ci/run`, on a machine that was idle but for six simulations | 9758d54c | passed, in 26 minutes |
| `bench/faults` | 9758d54c | **3 of 3,500 trials failed** ([the seeds](../bugs/untraced-seeds.md#the-search-at-9758d54c)) |
| `checks/promises`, `racks` and `drains` | 9758d54c | passed |
| 39 scripts of earlier bugs in requests, drains, the ledger and commands | 9758d54c | 37 right. Two upgrade cases were not given an old checkout, and did not run |
| `bench/faults` | up to d39eb978 | **1 of 970 trials failed** ([the seeds](../bugs/untraced-seeds.md#the-search-after-those-fixes)) |
| `bench/planner agreement 710001-710900` | d39eb978 | No plain "Fits" ended late or left a VM. One hall that fits, and is not known, left nine. In six that do not fit, the plan and the evacuation leave different VMs |
| 31 of the about 300 scripts of earlier bugs, on one or two crowded cores: all on requests, the ledger and commands, eight on drains and three on the operator | 01ca5cef | 30 right, of which three needed a second run on two cores to start their lab. The **set-up** of `agents-never-dial-moved-scheduler` **failed** on one core, and it was not run again |

## With the operator's commands

All but `.ci/run` ran beside other work, at loads of 70 to 240.

| check | commit | result |
| --- | --- | --- |
| `.ci/run` | 3b643f87 | **failed** in `PlanAndNightTest`, after [a rule was removed](../sick-nodes.md#timing-a-switchover-from-its-reported-stop). The rule was put back |
| `.ci/run` | 5b2d7af0 | **failed** in `LibvirtShutOffIT`, on [a deadlock of libvirt](../bugs/upload-deadlocks-libvirt.md) that is mended. Every other test and stage passed |
| `bench/faults`, with the shadow ledger | 6fdf9746 | **9 of 3,600 trials failed** ([the seeds](../bugs/untraced-seeds.md#the-search-at-6fdf9746)) |
| the scripts of earlier bugs | 6fdf9746 | 205 of 291 gave a verdict, in alphabetical order, before the machine was needed. 192 were right and none showed its bug. The **set-ups of 13 failed**: ten could not install OpenStack with no route out, two were given no old checkout, and `stopped-guest-forgotten-at-failover` fails as before |
| `checks/promises`, `storm` and `targets` | between 6fdf9746 and 5b2d7af0 | passed. An earlier run of `targets` gave up after five switchovers had missed their limit on the overloaded machine |
| the whole `checks/nova`, and the hall on about 1,000 processes | | not run. [Parts of the first were](nova.md) |

## Before the release of 0.2.0

Most of these ran side by side, at loads of 100 to 250. All real guests were emulated. Failures come first.

| check | commit | result |
| --- | --- | --- |
| `bench/faults`, with the shadow ledger | a19c144f, 6c667f74 | **23 of 10,080 trials failed** ([the seeds](../bugs/untraced-seeds.md#the-search-at-a19c144f)). Seven were faults of the product that are fixed, and four show three faults that are open. The other twelve are, or probably are, faults of the checks. None had two copies or a lost guest |
| [a whole hall on eleven machines](whole-hall.md#without-faults) | b41f9d86 | **broke `one-host`** by four downtimes of 315 to 332 ms, each while half of a machine's cores were stolen. It ended 12 s **late**, at a ratio of 1.261. The other eight promises held |
| [the same with 33 faults and restless clients](whole-hall.md#with-faults) | b41f9d86, with one fix from the sixth power loss on | **broke `one-host`**: a guest that a power loss caught ran 8.8 s after the restart, where 5 s are allowed, and three downtimes took 302 to 362 ms on stolen cores. It ended **late**, at a ratio of 2.498. The other eight promises held |
| the whole `checks/nova`, shared among four clouds | from b41f9d86 to 5cf55c32 | **6 of 217 parts failed** ([the parts](nova.md)). In one, two samples of a guest's writes crashed its QEMU, which is fixed |
| `checks/disks --storage ceph`, 43 crossings | 511bd000+ | **failed**: a guest [froze in four](../ceph-moves.md#129-more-moves-under-faults-and-four-frozen-guests). The data of all 129 moves was right |
| the same, 5 crossings on starved cores | b41f9d86 | **3 failed** the wait of 180 s |
| `checks/shut-off-guests --kind off-block` | b41f9d86 with the upload fix, then 511bd000+ | **3 of 32 failed**. After [a fix](../bugs/write-to-a-leaving-device-is-lost.md), 9 of 9 writes by hand were right, and **2 of 9 forced starts failed** |
| `checks/disks --driver qemu` | b41f9d86, then with the upload fix | **crashed** in its seventh crossing, by [the check's fault](../changed-checkers.md#changed-for-the-second-round-of-storage-trials). Mended, it had 105 right moves |
| `checks/real-promises`, `headlines` 1, 2 and 3 | b41f9d86, 23889152, a3be0342 | **failed** each time: status stays "On time" while a dead link holds up seeds. `RUNS_TWICE` was right in all three ([the runs](../outside-check.md#real-guests-of-every-state-and-storage)) |
| `headlines` 3, again | 3f821c30, 6c667f74 | The first **failed** as before. In the second, status was amber and said "Stalled" in both cuts, so [that bug](../bugs/stalled-seeds-look-on-time.md) is fixed. `stall-pre-copy` still **failed**: nothing landed between the two cuts, so one event covered both, where it demands two |
| `checks/real-promises`, `kinds` 1 to 4, while it was being written | b41f9d86, 23889152 | **failed**, on three bugs that have since been changed, on a limit of the check's own, and for lack of CPU |
| `checks/promises`, `disks` 125965 and `distant` 100156 | b41f9d86 | **failed** `recovers` and `pause`, at loads of about 250. Both are put down to [lack of CPU](../outside-check.md#every-scenario-at-b41f9d86) |
| `checks/kvm`, under emulation on three shared cores | up to 7756c1e7 | **failed** three times, on downtime limits ([the runs](../kvm.md#checkskvm)) |
| the 291 scripts of earlier bugs | b41f9d86 | 286 were right. `staged-group-split-past-limit` **shows**, and is among the assumptions. **Four set-ups failed**: the two that always do, and two that were right in a second run, at 3cc48ce8. The 14 scripts in `reported`, `trial` and `ceph` that gave a verdict were right, and the fifteenth in that second run |
| [five tasks from the manual](manual-trial.md), and a fresh clone, the archive and the package | b41f9d86, 328c5137 | Each task needed a **stop or a guess**, and the manual is mended. One lab from the archive **failed** by a downtime of 102 ms against 100 |
| `.ci/run`, beside a search and a check | 8671b3d8 | one of 3,891 unit tests **failed**: `CompressedStreamTest` had 0.7% more bytes compressed than its bound. The test is unchanged |
| its integration tests, beside other checks | 926c66e0 | 2 of 805 **failed**: a renamed class had changed a schema's name in the API, and [a test was wrong](../changed-checkers.md#a-stuck-reader-of-events-on-a-slow-machine). Both are mended |
| `checks/real-promises`, `kinds` 7341, after the last fixes | 7f64e720 | 34 items passed and none failed. `under-fire` is **unknown**, since only three kinds of guest switched over before the faults ended |
| the 14 other scenarios of `checks/promises` for one machine | b41f9d86 | passed. The later item `false-alarms` **fails** one read of `snapshots` |
| `checks/real-promises`, `kinds` 5 | c71abc74 | passed all 35 items, on emulated guests |
| `checks/promises`, `disks` 110395 | a3be0342 | passed all 54 items |
| `checks/disks --driver libvirt`: files; devices; iSCSI | 511bd000+ | 105, 30 and 30 right moves |
| `checks/disks --driver qemu`, with 1 GiB guests whose memory is preallocated | 511bd000+ | 24 right moves |
| `checks/zoo block block-qcow2 off-block` | b41f9d86 with the upload fix | passed |
| `.ci/run`, on an idle machine | 6d4f7524 | passed, in 25 minutes |
| `checks/kvm`, under emulation on 24 idle cores | 6d4f7524 | everything held, with downtimes of up to 286 ms |
| `checks/promises`, `storm` 8812 | 6d4f7524 | passed all 40 items |

A commit with a plus also had the fixes a451976c and a3d74dc6. The crossings of `checks/disks` ran through a wrapper that goes on after a failure.
