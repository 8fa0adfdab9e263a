# The journal

Each entry describes one decision: the problem, the options that were tried, their figures, and what failed. An entry's figures are those
of the day on which it was written. [Performance](../docs/performance.md) has the current ones.

This page lists every entry by the question that it helps to answer. The folder [bugs/](bugs) has one file for each bug, named after its
symptom. The folder [runs/](runs) has the [records of runs](#records-of-runs).

[Concepts](../docs/concepts.md) defines the terms. The [glossary](../docs/contributing.md#glossary) lists the older names that some entries still use.

## What does the log hold?

| entry | subject |
| --- | --- |
| [three-tables](three-tables.md) | Why declared, observed and requested facts are kept apart, and a VM's state is derived |
| [decided-rows](decided-rows.md) | Why the log holds the rows that were decided, and not commands |
| [replay](replay.md) | What replaying a log entry may do |
| [released-formats](released-formats.md) | How the logs of earlier releases are opened |
| [format-7](format-7.md) | How format 7 reads format 6, and how that is held to its release |
| [attempt-lifetime](attempt-lifetime.md) | How long an attempt stays in the ledger |
| [drains](drains.md) | How drains of hosts were added beside the evacuation |
| [requests](requests.md) | What may change a request |
| [standing-requests](standing-requests.md) | Standing requests, and format 5 of the log |
| [one-request](one-request.md) | Why all commands make one kind of request |
| [way-back](way-back.md) | How VMs return after an evacuation |
| [events](events.md) | The events that tell other systems where a VM has gone |
| [costs](costs.md) | How a VM's downtime and throttle get into the report |

## How does the cluster survive failures and restores?

| entry | subject |
| --- | --- |
| [raft-log](raft-log.md) | How the schedulers use Raft, through Apache Ratis |
| [restart-rule](restart-rule.md) | When a scheduler whose disk may have been restored can vote again |
| [disk-identity](disk-identity.md) | How a disk from another cluster, or a superseded disk, is recognized |
| [eras](eras.md) | What happens when the log may have lost entries |
| [losing-the-majority](losing-the-majority.md) | What an operator can do when most schedulers are lost |
| [sick-nodes](sick-nodes.md) | Leaders that are slow but alive, and destinations that go silent |
| [recovery](recovery.md) | Why a new or restarted leader was slow to land guests, and what each change gained |
| [steadily-slow-log](steadily-slow-log.md) | How guests switch over when every commit is slow |
| [api-floods](api-floods.md) | How a client that floods the API is held back |
| [definitions](definitions.md) | How the guests' definitions outlive a dead host |
| [stuck-copies](stuck-copies.md) | How a copy that makes no progress is noticed |
| [wall-clock-check](wall-clock-check.md) | How the leader's time of day is checked |

## Why does a guest never run twice?

| entry | subject |
| --- | --- |
| [own-copies](own-copies.md) | Which copies of a guest an agent may resume or destroy |
| [qemu-ownership](qemu-ownership.md) | How an agent knows which QEMU process belongs to an attempt |
| [deputy](deputy.md) | Who resumes a guest whose agent has died |
| [libvirt-custody](libvirt-custody.md) | How libvirt is kept from running a guest on two hosts |
| [others-acts](others-acts.md) | What happens when an operator, a tool or the guest itself acts during a migration |
| [paused-guests](paused-guests.md) | How a paused or sleeping guest moves |
| [shut-off-vms](shut-off-vms.md) | How shut-off VMs move |
| [shut-off-guests-on-hosts](shut-off-guests-on-hosts.md) | What the two hosts do to move a shut-off or saved guest |
| [launch-block](launch-block.md) | How a leaving guest is kept from starting at its source, whatever its definition says |

## How is downtime kept short?

| entry | subject |
| --- | --- |
| [turns](turns.md) | When a guest is not stopped |
| [preparing-the-stop](preparing-the-stop.md) | Why `checks/ceph` failed now and then, and the notice that a source gets before the order to stop |
| [stalls-in-a-switchover](stalls-in-a-switchover.md) | Ten long pauses step by step, and why an overrun cannot keep its copy |
| [large-switchovers](large-switchovers.md) | How a large group switches over within its downtime limit |
| [admission-window](admission-window.md) | How many migrations may be open at once |
| [agent-priority](agent-priority.md) | Which CPU priority the agent needs on a busy host |
| [handshakes](handshakes.md) | How TLS handshakes are kept from delaying switchovers |

## When is a rack safe to power off?

| entry | subject |
| --- | --- |
| [safe-racks](safe-racks.md) | What "safe to power off" means |
| [served-disks](served-disks.md) | Why a rack that serves a disk is not safe |
| [ceph-clusters](ceph-clusters.md) | How a Ceph cluster and its machines are identified |
| [evidence-for-safe](evidence-for-safe.md) | Which evidence the verdict "safe" rests on |
| [use-marks](use-marks.md) | How a run that nobody watched is noticed |
| [fresh-evidence](fresh-evidence.md) | Why every host must just have reported before storage counts as unused |
| [program-runs](program-runs.md) | How the runs of a drain's `--when-empty` program are tracked |
| [leftover-definitions](leftover-definitions.md) | When a second definition of a VM counts for nothing |
| [idle-servers](idle-servers.md) | Who says that a Nova server at rest occupies its host |

## What is the operator told?

| entry | subject |
| --- | --- |
| [one-verdict](one-verdict.md) | Why status, the web page and the exit status share one verdict |
| [headline](headline.md) | Why the first line of status says what is happening now |
| [not-known](not-known.md) | Why "Fits" and "Done" can be "not known" |
| [immovable-guests](immovable-guests.md) | How guests that cannot move are reported |
| [blame](blame.md) | Why a guest that a host cannot take counts as that guest's trouble |

## How is a link's budget kept?

| entry | subject |
| --- | --- |
| [leases](leases.md) | How bandwidth is granted, by leases and allowances |
| [stalls](stalls.md) | How the links are kept full while hosts stall |
| [sliding-lanes](sliding-lanes.md) | The design in which each lane makes up for its own stalls, which lost |
| [two-clocks](two-clocks.md) | Why a stream is paced by both hosts' clocks |
| [fast-clocks](fast-clocks.md) | What happens when the leader's clock runs fast |
| [room](room.md) | How a link's free capacity is read from cached counters |
| [chatter](chatter.md) | How traffic between VMs in different halls is noticed from the counters |
| [flow-samples](flow-samples.md) | How that traffic is learnt from flow samples |
| [paths](paths.md) | How migrations between any halls, and many drains at once, share the links |

## Which VM goes when, and where?

| entry | subject |
| --- | --- |
| [pre-copy](pre-copy.md) | How a migration is predicted |
| [cost-model](cost-model.md) | Why there is one cost model |
| [allocator](allocator.md) | Why the forecast and the dispatcher share one allocator of bandwidth |
| [order](order.md) | How the order of an evacuation is chosen |
| [precedence](precedence.md) | The one rule for who goes next |
| [waves](waves.md) | How the plan is cut into waves, and who gets the bandwidth |
| [parking](parking.md) | Why a copy that cannot converge is parked instead of aborted |
| [quiet-spells](quiet-spells.md) | When a busy guest waits for a quiet spell |
| [groups](groups.md) | When a declared group moves at once, and when in stages |
| [windows](windows.md) | Time windows, and a plan that can be published |
| [placement](placement.md) | Why every VM is placed beforehand |
| [placement-rules](placement-rules.md) | The placement rules |
| [allotments](allotments.md) | How pinned CPUs, huge pages and NUMA memory are counted |

## What does each rule gain?

| entry | subject |
| --- | --- |
| [baseline](baseline.md) | The first version that emptied a hall, with which later ones are compared |
| [planner-rules](planner-rules.md) | What each of the planner's rules gains |
| [dispatch-rules](dispatch-rules.md) | What each of the dispatcher's rules gains |
| [planner-size](planner-size.md) | How small the planner can be made |

## How is routine work done?

| entry | subject |
| --- | --- |
| [targeted-moves](targeted-moves.md) | Moves to a chosen target, putting VMs back after a drain, and dry runs |
| [rebalance](rebalance.md) | How a hall's load is evened out |
| [two-operators](two-operators.md) | How several operators share one site |

## How do bytes move?

| entry | subject |
| --- | --- |
| [streams](streams.md) | How a stream is paced |
| [stream-records](stream-records.md) | Why a stream consists of typed records |
| [long-frames](long-frames.md) | What long frames and a native TLS library gain |
| [two-pumps](two-pumps.md) | What two threads for a stream's connections gain, and a memory arena for each thread |
| [one-thread-streams](one-thread-streams.md) | What one thread for each channel gains |
| [one-path](one-path.md) | Why a channel has one code path, and what held fast streams back |
| [multifd](multifd.md) | How QEMU's multifd channels share one lease |
| [round-trips](round-trips.md) | How long paths and slow hosts are handled |
| [real-rates](real-rates.md) | How streams do at real rates, and on busy machines |

## How are fewer bytes sent?

| entry | subject |
| --- | --- |
| [compression-stage](compression-stage.md) | How the agents compress |
| [compression-levels](compression-levels.md) | Which levels of zstd are used |
| [compression-protocol](compression-protocol.md) | How the protocol, the simulator and the audit count compressed bytes |
| [compression-planning](compression-planning.md) | How the planner uses compression |
| [scarce-cores](scarce-cores.md) | How scarce cores are spent on compression |
| [references-planning](references-planning.md) | How references to disk blocks, which replace pages of memory, are planned and leased |
| [references-on-hosts](references-on-hosts.md) | How the hosts make and resolve those references |
| [real-guests](real-guests.md) | How real Linux guests migrate, compared with QEMU alone |

## How do disks move?

| entry | subject |
| --- | --- |
| [disks-on-hosts](disks-on-hosts.md) | How the agents move disks |
| [seeding](seeding.md) | How the schedulers have disks copied ahead of a migration |
| [same-volume](same-volume.md) | How a destination proves that a shared disk is the same volume |
| [open-files](open-files.md) | Why a file is identified by what QEMU has open |
| [kinds-of-storage](kinds-of-storage.md) | One interface for files, RBD pools and block devices |
| [ceph-moves](ceph-moves.md) | Moves between Ceph clusters |
| [belongings](belongings.md) | How a guest's other files and records, such as ISOs and snapshots, move |
| [who-needs-an-image](who-needs-an-image.md) | How an image is judged used, free or unknown before it is set aside or deleted |
| [proved-kinds](proved-kinds.md) | One table of what survives each way of copying, and what is withheld from older agents |
| [tracking-qcow2-files](tracking-qcow2-files.md) | How a running guest's qcow2 file is followed without a bitmap that can crash QEMU |
| [current-copies](current-copies.md) | When a shut-off guest's seed is trusted, and when it is compared by hashes |
| [shut-off-leads](shut-off-leads.md) | What became of the suspected losses of shut-off guests |
| [ceph-leads](ceph-leads.md) | What the trials of suspected losses on Ceph showed |
| [generated-halls](generated-halls.md) | How combinations of disks, snapshots and owners' acts are drawn from a seed, and the bugs that this shows |

## How are hypervisors and clouds driven?

| entry | subject |
| --- | --- |
| [qemu](qemu.md) | How QEMU is driven |
| [throttle-timer](throttle-timer.md) | The timer that can abort a throttled QEMU |
| [libvirt](libvirt.md) | How libvirt is driven |
| [libvirt-devices](libvirt-devices.md) | Devices and saved state under libvirt |
| [versions](versions.md) | Which versions of QEMU and libvirt work |
| [kvm](kvm.md) | What was mended for KVM and SELinux without running them, and how an operator proves it |
| [bookings](bookings.md) | How migrations are booked with a control plane |
| [cloud-inventory](cloud-inventory.md) | How a cloud's inventory is followed, and its records corrected |
| [nova-driver](nova-driver.md) | The driver inside Nova |
| [nova-late-orders](nova-late-orders.md) | What happens to orders that Nova delivers late |
| [nova-cold-migration](nova-cold-migration.md) | Paused and shut-off servers under Nova |
| [nova-between-ceph-clusters](nova-between-ceph-clusters.md) | How Nova's RBD disks move between Ceph clusters |

## How is it rolled out?

| entry | subject |
| --- | --- |
| [joining](joining.md) | How hosts join and renew their certificates, and the package |
| [importing](importing.md) | How spreadsheets and other systems' exports are read |
| [canaries](canaries.md) | Checks after a migration, and canaries |

## Where does the time go?

| entry | subject |
| --- | --- |
| [where-the-time-goes](where-the-time-goes.md) | Where an evacuation's time goes, compared with the least that the hardware allows |
| [full-links](full-links.md) | Where the time of the whole hall goes on thirteen machines |
| [fast-links](fast-links.md) | Where the time goes on a link of 28 Gbps |
| [whole-hall](whole-hall.md) | How a whole hall is measured on real agents |
| [start-up](start-up.md) | How the program starts quickly |
| [planning-speed](planning-speed.md) | How fast a region is planned and simulated |

## How far does it scale?

| entry | subject |
| --- | --- |
| [agent-memory](agent-memory.md) | How a thousand agents fit on one machine |
| [across-machines](across-machines.md) | A whole hall on separate machines |
| [ten-times](ten-times.md) | Whether one leader can handle 90,000 VMs |
| [status-reads](status-reads.md) | How status is read at 90,000 VMs |
| [region](region.md) | One cluster for a whole region |
| [region-overload](region-overload.md) | A region's leader under a flood of events |
| [region-across-machines](region-across-machines.md) | A region on separate machines |
| [heavy-commands](heavy-commands.md) | How commands that concern many VMs are kept off the decision thread |
| [commands-in-place](commands-in-place.md) | Why a `move` or a `cancel` changes the queue in place, with no new plan |
| [client-shares](client-shares.md) | How one client's memory, connections and heavy commands are limited by their cost |
| [listing-many-definitions](listing-many-definitions.md) | How a host lists a thousand shut-off VMs |

## How are the code and the manual laid out?

| entry | subject |
| --- | --- |
| [packages](packages.md) | How large packages were split |
| [names](names.md) | Why each thing has one name |
| [manual](manual.md) | How the manual was tried and revised |

## How is it checked?

| entry | subject |
| --- | --- |
| [simulator](simulator.md) | The simulator, and what its random seeds found |
| [simulated-operator](simulated-operator.md) | What the simulated operator does |
| [lab](lab.md) | How a cluster runs on one machine |
| [link-record](link-record.md) | What the audit can know of a lab's link that was kept from running |
| [audit](audit.md) | How a run is judged from outside |
| [auditing-drains](auditing-drains.md) | How drains are rehearsed and audited |
| [outside-check](outside-check.md) | What `checks/promises` found |
| [excuses](excuses.md) | What the checks excuse |
| [changed-checkers](changed-checkers.md) | The reviews of checks that were changed |
| [eased-checks](eased-checks.md) | A further review of the checks that were eased |

## Which suspicions were followed?

| entry | subject |
| --- | --- |
| [guest-leads](guest-leads.md) | Suspicions about guests and their disks |
| [ledger-leads](ledger-leads.md) | Suspicions about requests, restores, schedulers and groups |
| [untried-leads](untried-leads.md) | Suspicions that nobody has followed yet |

## Records of runs

| entry | subject |
| --- | --- |
| [runs/long-checks](runs/long-checks.md) | The long checks |
| [runs/manual-trial](runs/manual-trial.md) | Five tasks done from the manual alone, on libvirt hosts |
| [runs/nova](runs/nova.md) | The parts of `checks/nova` |
| [runs/scripts-of-earlier-bugs](runs/scripts-of-earlier-bugs.md) | The scripts of earlier bugs, run again |
| [runs/upgrades-from-each-release](runs/upgrades-from-each-release.md) | Upgrades during an evacuation, from each release |
| [runs/fresh-small-sites](runs/fresh-small-sites.md) | Fresh small sites, and the reference evacuations |
| [runs/newer-columns-as-people-save-them](runs/newer-columns-as-people-save-them.md) | Site files with the newer columns, in the forms in which people save them |
| [runs/fixes-after-abb7adee](runs/fixes-after-abb7adee.md) | The runs that failed after commit abb7adee |
| [runs/first-fixes-after-de4e641b](runs/first-fixes-after-de4e641b.md) | The runs that failed among the first fixes after commit de4e641b |
| [runs/cost-of-the-leaders-fixes](runs/cost-of-the-leaders-fixes.md) | What the fixes to the ledger and the verdicts cost |
| [runs/cost-of-the-logs-fixes](runs/cost-of-the-logs-fixes.md) | What the fixes to the log cost |
| [runs/earlier-figures](runs/earlier-figures.md) | Figures that the manual used to give |
| [runs/nights](runs/nights.md) | Earlier simulated evacuations |
| [runs/lab](runs/lab.md) | Earlier labs and outside checks |
| [runs/qemu](runs/qemu.md) | Earlier runs with QEMU guests |
| [runs/servers](runs/servers.md) | Earlier runs of the schedulers and agents |
| [runs/whole-hall](runs/whole-hall.md) | Earlier whole halls on real processes |
