# Five tasks from the manual alone

On 2027-01-10, a language model that had not seen the code played an operator. It learnt `waves` from the README, `docs/` and `--help`, and did five tasks:
install, empty a hall with Ceph and shut-off VMs, patch a rack, recover from a dead host, and upgrade. All five were completed, but none without a stop or a guess.

The trial was not wholly blind. To build the machines, the model read `checks/roll-out`, which contains `waves` commands, and the scripts that build the package and the Ceph clusters.
A listing of the package showed it the names of the journal's files.

| part | what it was |
| --- | --- |
| builds | b41f9d86, unless a row says 328c5137. The previous release was 7eb84657. |
| machines | Debian 12 containers with systemd, in a network with no route out: one for the operator, three schedulers and five hosts, with libvirt 11.3 and QEMU 10.0.2 |
| storage | two real Ceph clusters, each with one monitor, one manager and one OSD |
| guests | Up to seven emulated guests of 64 MiB, with no operating system and no network card. Their disks held a pattern, and nothing wrote to them during a move. |
| load | Everything shared four cores of a 32-core machine whose load average was 100 to 240. No time below measures the product's speed. |

## Failures

- **One of three lab runs broke a promise.** From the archive of 328c5137, the generated hall was emptied, but the run exited with 1.
  One guest was paused for 102 ms, against its limit of 100 ms, with no fault to explain it. The load was about 220. The run was not repeated.
- **Both evacuations between the Ceph clusters needed many attempts.** The first took 78 s and 20 attempts for six VMs. Two guests had a pause of at least 310 and 347 ms,
  against a limit of 300 ms. The second, on 328c5137, took nearly four minutes for seven VMs, and was twice reported as stalled. The aborts named the pause limit, and some named commits of 232 to 326 ms.
- **The first upgrade lost the schedulers' majority for some seconds.** The manual said "one at a time", but `apt` returns before a scheduler is back.

## Faults in the product

| what the operator saw | outcome |
| --- | --- |
| `waves racks` never listed a store's `own_racks`, so nothing said when the old Ceph cluster could be powered off. | Fixed. On 328c5137 those racks were occupied before the evacuation and safe after it, and the new cluster's racks were occupied after the return. |
| `waves join scheduler-2.join --hall old` succeeded, and ignored `--hall`. | Fixed. 328c5137 refuses it. |
| On a joined scheduler, `waves join -- --counters URL` asked for the file that `waves invite` had said to delete. | Fixed. 328c5137 says where to set the option. |
| The survey reported "Its rack will not be safe to power off" for a store whose disks were all to move. No setting cleared that problem. | Changed in a19c144f. Not tried again. |
| A guest with a local disk was blocked by libvirt's "Unsafe migration", with no hint of `waves join --disks`. | Changed in 875caa99. Not tried again. |
| The survey printed "0 of 0 guests measured" for a minute. It was waiting for link counters. | 4f8c18dd says so. Not tried again. |
| For 2 s of an ordinary evacuation, status said "1 VM not running". | Reported. The cause was not established here. |
| `waves --version` printed 0.1.0 for both releases. | Reported. |
| After a join with another scheduler's file, that scheduler's keys stay on the machine. | Open, and in the manual. |
| `waves join --store NAME:DIR` accepts a missing folder, and grants no access to it. `--disks` checks and grants. | Open, and in the manual. |
| Neither the survey nor `return` noticed that the old hall lacked the new Ceph cluster's secret. Three VMs were blocked, and 45 s after the repair they still were. `waves move` freed them. | Open, and in the manual. |
| A dead host's shut-off VM that is defined on another host stays `gone` until it has run there, even once the old definition is removed. It blocks that host's drain, which `--dry-run` does not foresee. | Open. The manual says to start the VM once. |
| A VM that `--leave-shut-off` leaves is called `gone`, and drops out of the last evacuation's count meanwhile. | Open, and in the manual. |
| A missing `.join` file is called "not a whole token". A misspelt hall gives `hosts[3]: unknown hall`, without the host's name. | Open. The manual explains the second. |
| `waves vms` gives a shut-off VM no memory and no vCPUs, and the report gives it 1 MiB. | Open. |
| `survey --write-site` exports a store's `own_racks` under `racks` as well. The cluster accepts those files. | Open. |

## Where the manual was mended

| task | where the operator stopped or guessed | page |
| --- | --- | --- |
| install | Where the package is built, which address is `scheduler-0`, and how to tell that the cluster is up. | [install](../../docs/install.md#set-up-a-cluster) |
| install | How to remove a store or an option, how to change a scheduler's options, and what to do after a failed join. | [install](../../docs/install.md#changing-the-settings-later) |
| empty a hall | `--watch` does not end while a VM is blocked. | [install](../../docs/install.md#empty-a-hall) |
| empty a hall | What a missing secret looks like, and that the new Ceph cluster must keep running after a return. | [Ceph](../../docs/ceph.md) |
| patch a rack | `examples/reboot-host` does not exist outside a clone. A rack's name that two halls use needs `--hall`. | [runbook](../../docs/runbook.md#patch-a-rack) |
| dead host | The last step said to boot with libvirt disabled and then to run `virsh undefine`, which needs libvirt. Starting libvirt would autostart the second copies. | [runbook](../../docs/runbook.md#when-a-host-dies) |
| dead host | What to do with shut-off VMs, and with VMs that have local disks. | [runbook](../../docs/runbook.md#when-a-host-dies) |
| upgrade | Which folder to copy, when to go on to the next scheduler, and how to go back. | [install](../../docs/install.md#upgrading) |
| upgrade | The package does not renew libvirt's drop-in, and an upgraded host has no disk folder. `waves join` mends both. | [upgrading](../../docs/upgrading.md) |
| lab | No page gave a size of generated hall that suits a lab. | [testing](../../docs/testing.md#generated-halls) |

The same model then followed its new steps for the upgrade, for going back and for the repaired host. No second newcomer has read the mended pages.
The advice to grant access to a store's folder with `setfacl` was not tried, and no disk moved between folder stores.

## What worked

| task | result |
| --- | --- |
| joining with mistakes | These were refused with a usable message: a token that was cut short, expired or for other hosts; no token on a new host; a name that was taken; no root; no libvirt; no leader; a misspelt option; a missing disk folder; a malformed store. |
| joining again | A join with no invitation changed the hall, the disk folder, the stores and the agent's options, and kept the rest. |
| an interrupted join | The command was killed nine times: six before it had written anything, once after it had made its key, and twice after it had its certificate. A later join then succeeded on each of the three hosts. No kill was seen to fall between the schedulers' recording the key and the host's saving its certificate. |
| empty a hall, and return | Six VMs moved and came back to their own hosts. Two were shut off, three were on Ceph and two had local disks. The three RBD images had the right checksum afterwards. The survey named an RBD snapshot, as the manual says. |
| patch a rack | `reboot-host` rebooted two hosts over SSH, and their three running VMs were put back. There was nothing for `apt` to upgrade. In a second run the containers were not booted again, and the drain waited. It was finished with `drain --done`. |
| dead host | A guest on Ceph was started on another host from `waves definition`, and the cluster had found it within 10 s. |
| upgrade from 7eb84657 | A drain that the old release had left blocked was finished by the new one. A hall was then emptied, and two local disks kept their pattern. |
| going back | The old package opened the copied data folders. That held for copies taken while the schedulers ran, and for copies taken one at a time with commands in between (from 328c5137). |

## The main job, from each form of the product

Each run had two cores. The lab ran `waves generate --vms 30`, with `--shrink 10`. Every run moved all its VMs.

| form | build | `waves demo` | `waves lab run` |
| --- | --- | --- | --- |
| a fresh clone, with no `../shared` and no `JAVA_HOME` | b41f9d86 | All nine promises held. It took 3 minutes with the build. | All nine held. |
| the archive, unpacked in `/opt` beside a JDK 25 | 328c5137 | All nine held. | **`one-host` broke**, as [above](#failures). |
| the package, run by an ordinary user on a machine without Java | 328c5137 | All nine held. | All nine held. |

The clone used the machine's Maven repository, which was already filled.
