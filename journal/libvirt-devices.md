# Devices and saved state under libvirt

Network cards, NVRAM, TPMs, snapshots and managed save had never been tried. Each should move whole, or be listed for a cold
move with its cause. Guests with each were moved between two unprivileged daemons (libvirt 11.3, QEMU 10.0.2 under
emulation, OVMF 2022.11, swtpm 0.7.1), by real schedulers and agents. For local state, each host had a file system of its own.

| guest | outcome |
| --- | --- |
| virtio and e1000 cards, on user networking | Moved, with both cards and their addresses. No traffic was sent. |
| UEFI, with its NVRAM on shared storage | Moved. |
| UEFI, with a local NVRAM | Moved. The firmware had changed that file, and the destination's had the same checksum. It started again there. |
| an emulated TPM with local state | Moved. The state file had the same checksum, and it started again there. The source keeps its copy. |
| the same with shared state | Listed for a cold move: this swtpm cannot share its state. |
| an internal or an external snapshot | Listed for a cold move: libvirt migrates no domain with snapshots. |
| an external snapshot with no metadata | Moved. |
| restored from a managed save | Moved. |
| saved while it waited for its turn | Reported as gone, like any domain that is shut off. Its image stays at the source. |
| an old saved image at the destination | Moved, and the image stayed. [That is now refused](bugs/saved-image-at-destination.md). |

CI has neither OVMF nor swtpm, so those rows have no test. In `LibvirtDriverIT`, `anOrdinaryGuestWithALongNameMoves` has a network
card, and `aListingDryRunsEachGuestAndGivesItsAddresses` shows how libvirt's objections are listed.

Still untried: bridges, macvtap and vhost-user, which need a privileged daemon; a newer swtpm; and KVM.

## How each need is met

| of a destination | is met by |
| --- | --- |
| its machine type and CPU | libvirt's own comparison. A guest that is like its host needs that host's model, less the features that it turns off |
| each disk and backing file | the same volume |
| bridges, `direct` interfaces, libvirt networks, filters, secrets, firmware and kernels | having them |
| pinned CPUs, unless they are more than its vCPUs | those CPUs, if no other guest is pinned to them. Otherwise its definition is given free ones of the same NUMA node: isolated ones if the host has any, and the last cores first |
| huge pages, and memory that is bound to NUMA nodes | what the host's other guests leave of them. The plan does not add up the guests that are yet to come, so one may be refused and sent elsewhere |
| a console at its host's own address | an address in that subnet, or else on the interface of that name. The guest's definition is given that address |
| paths and devices | accepting them |

The leader also asks when a night or a move back begins, after a refusal, and every 30 s while a host lacks something. The plan uses only the hosts
that can take a guest, and a guest that none can take is `blocked` with the reason. It never makes a host `FAILING`. If a start fails for any other cause, such as a port
that is in use, the destination starts an empty guest of the same machine type, and is blamed only if that fails too.
