# KVM, without running it

No guest has been migrated under KVM. This entry records the command with which an operator can do that, and what became of four faults that a reading of QEMU and libvirt had found.
The sources were QEMU 8.2.2, 10.0.2, 11.0.0 and 11.2.0, libvirt's `docs/migration.rst`, and Fedora's SELinux policy with its branches for CentOS Stream 9 and 10.

| fault | outcome |
| --- | --- |
| [kvmclock loses the whole downtime](#kvmclock) | Open. No safe fix was found. |
| [what the guest needs is not compared beforehand](#what-is-compared-beforehand) | Mended under libvirt, except for Hyper-V re-enlightenment. |
| [the dirty log is read without rest](#the-dirty-log) | Reduced to about a quarter, for quiet guests under QEMU 9.0 to 11.0. |
| [sockets have no SELinux label](#selinux) | Mended on paper. |

## `checks/kvm`

The command runs the zoo and both labs of real guests. The variable `WAVES_LAB_KVM=1` chooses KVM for them. An option was weighed, but the variable also reaches every other check on the zoo's hosts,
and the drivers' tests. Under KVM, nothing can fall back to emulation: QEMU is given one accelerator, the zoo's agents lose their waiver, and the command counts the accelerators on the command lines of the QEMUs that it sees.

**Whether KVM works.** The first test booted a sector that waited for two timer interrupts and counted to 20 million, and allowed it 30 s. The guess was that a broken KVM hangs or faults.
On the development machine, which is itself a virtual machine, that test **passed** under KVM, in 26.8 s, against 0.6 s under emulation. Nearly all of that was system time, so that KVM seems to interpret each instruction of such a guest.
The test now counts to 250 million within 20 s, which a processor does in well under a second.

**What was checked of the KVM path.** That machine's KVM does let QEMU start. With `WAVES_LAB_KVM=1`, the first guest of each of the zoo's 25 kinds, both kinds of the libvirt lab's guests, and a QEMU from the bare lab's script were started paused.
Each reported that KVM was enabled. None was resumed or migrated.

**Runs,** all emulated, on three cores of a machine with 32.

| load average | outcome |
| --- | --- |
| about 200 | **Failed,** with exit status 1. Four downtimes of 310 to 337 ms passed the labs' limit of 300. The command also misread the labs' records, and so found no comparison of memory, though all 16 had been made and matched. That was corrected. All 25 kinds of the zoo moved intact. |
| 140 to 165, in a fresh clone of 8186677a | **Failed.** The zoo and the bare QEMU lab held. The libvirt lab had eight downtimes over its limit, of up to 800 ms, and its group of three never switched over within the limit. |
| 110 to 60, on 7756c1e7 | **Failed** in the same way, with two downtimes over the limit, of up to 422 ms. The zoo and the bare QEMU lab held. |

None of those runs exited with 3. Every comparison of memory matched. The runs took 9 to 11 minutes.

The libvirt lab was then run alone at a load average of about 55, on b41f9d86, which has none of these changes, and on 7756c1e7. Both left the group of three behind, so these changes are not the cause.
At a load of about 220, neither had ended after 285 s. Three shared cores are probably too few for three libvirt switchovers at once within 300 ms.

At 6d4f7524, on 24 idle cores, `checks/kvm` held everything under emulation. The longest downtimes were 267 ms in the lab of bare QEMU and 286 ms in that of libvirt.

## kvmclock

QEMU reads kvmclock when it stops a guest. It reads the clock again as it saves the devices, which credits the guest with the final copy's time, unless the stop left the guest in the state `paused` (`hw/i386/kvm/clock.c`).
The agent's `stop` does just that. Even QEMU's own migration loses the time from the saving of the devices to the resume.

| option | why not |
| --- | --- |
| acknowledge the switchover, and let QEMU stop the guest | QEMU then stops the guest at a moment of its own choosing, whenever little enough waits. The acknowledgement cannot be withdrawn, and the agent could no longer tell its own stop from somebody else's. Groups and the [ownership of a stopped guest](qemu-ownership.md) rest on both. The commit's time would still be lost. |
| stop the guest into another state | Only a snapshot, a dump or a debugger does that. |
| add the time to the clock's field in the stream | The agent would have to parse the devices' state, and to move each vCPU's TSC to match. A mistake makes a guest's time run backwards, and none of it could be tested. |

So the fault stays. `GuestClock` already sets the clock forward through a guest agent, and NTP corrects the rest.

## What is compared beforehand

`KvmFeature` [already compared](bugs/survey-misses-refused-definition.md) a set TSC frequency, the Hyper-V enlightenments and the address width. Three cases were left.

- **No set TSC frequency.** It needs no check. A destination that cannot scale only warns, by design, and QEMU itself blocks the migration of a guest that has `invtsc` and no set frequency. The agent reports that blocker.
- **Re-enlightenment with no set frequency** stays open. The load fails only if the guest has set a bit in a register that no monitor command shows. To list every guest whose definition offers the enlightenment would strand those that never use it.
  The failure is safe: the guest resumes at its source.
- **A network card's offloads** are now compared. For a card on a tap device, QEMU's offer depends on the kernel through three tests: UFO, USO (Linux 6.2) and the offload for UDP tunnels.
  The source reads what the guest has turned on with `x-query-virtio-status`. If a QEMU drops that unstable command, nothing is asked.

| how the destination could tell | outcome |
| --- | --- |
| by its kernel's version | Not built. Distributions backport, so it would block guests that can move. |
| by asking the arriving QEMU | Not built. That is too late for the plan. |
| by the features of a tap device that exists | Not built. An empty host has none. |
| **by QEMU's own test, on a tap device in new user and network namespaces** | It needs no privilege, took 0.7 s, and is made once. If the host forbids it, the host is not held to lack anything. |

In a survey of an emulated libvirt guest that had turned UFO on, unprivileged agents made the test, and the guest moved. It also moved when they could not open `/dev/net/tun`.
The development machine's kernel has all three offloads, so a refusal was tested only with a made-up answer. The features of vhost and vhost-user are not compared, and neither is anything under bare QEMU.
A plan therefore still names offloads among what it has not checked.

## The dirty log

| option | outcome |
| --- | --- |
| read the stream more slowly | Not built. QEMU's socket holds some hundreds of empty sections, so the looks would only come in bursts. |
| a low `max-bandwidth`, under which QEMU sleeps | Not built. It would work in every version, and end the spinning too. But nothing wakes QEMU from that sleep of up to 100 ms, which would fall into a downtime. |
| **a threshold of zero between looks** | QEMU still completes at once when the guest stops. The price is that up to half a second of writes waits for the final copy, so a copy rests only if that costs under 10 ms. |

QEMU's migration thread decides in the same way under both accelerators. So the rule was measured on an emulated guest, with the agent told that it ran under KVM, as in `RestingCopyIT`.
The guest had 32 MiB and wrote 0.1 MB/s. QEMU was 10.0.2, the agent polled every 0.25 s, and the machine's load average was about 200.

| in 10 s, three runs each | without rests | with rests |
| --- | --- | --- |
| looks | 196,902; 195,452; 220,190 | 48,215; 56,962; 63,817 |
| polls, of 40, with no look since the last | 0; 0; 0 | 22; 21; 21 |
| the most that was reported left to send, KB | 13; 12; 9 | 143; 133; 119 |

What remains:

- QEMU renews its threshold only every 100 ms, and the agent ends a rest only at a poll. So the looks go on for a good part of the time.
- QEMU 8.2, and QEMU from 11.1, look whenever nothing waits, whatever the threshold.
- A busy guest, and a copy that can be throttled, get no rest.
- The migration thread still spins.

Emulated guests never rest, since they are [sent in whole rounds](bugs/emulation-loses-writes.md).

## SELinux

Two things need a label. A confined QEMU must make sockets in the agent's `streams` folder, and read the small image that the agent leaves there for `DiskLatches`.
It must also connect to the agent's listener, and SELinux judges that by the label of the listening socket, and not only by that of its file.

| option | outcome |
| --- | --- |
| a rule that lets QEMU connect to the agent's domain | Not built. The agent is an unconfined service, so the rule would cover every such service. |
| a domain of the agent's own | Not built. It is a whole policy, and could not be tested. |
| **the policy's own types** | `svirt_socket_t` for the listener, as libvirt's manual advises, and `svirt_image_t` for the folder. The policies already allow QEMU and libvirt's daemons both. |

The folder's label comes from a module, since `systemd-tmpfiles` would undo a label that was only set on the folder. The module was compiled with `secilc` 3.4 against Debian 12's policy, and gave the two expected file contexts.
Debian's policy has no `svirt_socket_t`, so there the agent listens on a plain socket as before. Every confined QEMU of a host can write in the folder, as it can under the AppArmor rule.
