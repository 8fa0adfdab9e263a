# The journal

Each file tells of one decision: the problem, the options that were tried, their figures, and what failed. Its figures are those of its day.
[Performance](../docs/performance.md) has the current ones. [bugs/](bugs) has a file for each bug. These are the key decisions.

| question | read |
| --- | --- |
| What does the log hold? | [three tables](three-tables.md), [drains](drains.md), [standing requests](standing-requests.md), [one kind of request](one-request.md), [attempts](attempt-lifetime.md), [released formats](released-formats.md), [decided rows](decided-rows.md) |
| How does it survive failures and restores? | [Raft](raft-log.md), [the restart rule](restart-rule.md), [eras](eras.md), [sick nodes](sick-nodes.md), [floods of the API](api-floods.md), [guests' definitions](definitions.md), [a steadily slow log](steadily-slow-log.md), [losing the majority](losing-the-majority.md), [the headline](headline.md) |
| Why does a guest never run twice? | [copies and their owners](own-copies.md), [the deputy](deputy.md), [custody under libvirt](libvirt-custody.md), [others' acts](others-acts.md), [paused guests](paused-guests.md), [shut-off and saved guests](shut-off-guests-on-hosts.md), [suspicions](guest-leads.md) |
| When is a rack safe? | [safe racks](safe-racks.md), [served disks](served-disks.md), [Ceph](ceph-clusters.md), [one verdict](one-verdict.md), [the evidence](evidence-for-safe.md), [its freshness](fresh-evidence.md), [a program's runs](program-runs.md) |
| How is a budget kept? | [leases](leases.md), [two clocks](two-clocks.md), [room](room.md), [chatter](chatter.md), [paths](paths.md) |
| Who goes when, and where? | [the cost model](cost-model.md), [order](order.md), [precedence](precedence.md), [placement](placement.md), [groups](groups.md), [windows](windows.md), [scarce cores](scarce-cores.md) |
| What does each rule gain? | [the planner's](planner-rules.md), [the dispatcher's](dispatch-rules.md), [the baseline](baseline.md) |
| How is routine work done? | [moves to a target, putting back and dry runs](targeted-moves.md), [rebalancing](rebalance.md) |
| How do bytes move? | [streams](streams.md), [long frames](long-frames.md), [two pumps](two-pumps.md), [one thread for a channel](one-thread-streams.md), [multifd](multifd.md), [one path](one-path.md), [compression](compression-stage.md) and [its levels](compression-levels.md), [admission](admission-window.md), [planning references](references-planning.md) |
| How are fewer bytes sent? | [planning references](references-planning.md), [references on the hosts](references-on-hosts.md) |
| How do disks move? | [on the hosts](disks-on-hosts.md), [seeding](seeding.md), [the same volume](same-volume.md), [kinds of storage](kinds-of-storage.md), [moves on Ceph](ceph-moves.md), [belongings](belongings.md) |
| How are hypervisors driven? | [QEMU](qemu.md), [libvirt](libvirt.md), [versions](versions.md), [bookings](bookings.md), [Nova](nova-driver.md), [its late orders](nova-late-orders.md), [its paused and shut-off servers](nova-cold-migration.md), [its disks in Ceph](nova-between-ceph-clusters.md) |
| How do several operators share a site? | [two operators](two-operators.md) |
| How is it rolled out? | [joining](joining.md), [canaries](canaries.md), [importing](importing.md) |
| Where does the time go? | [the table](where-the-time-goes.md), [the whole hall](whole-hall.md) |
| How far does it scale? | [a region](region.md), [heavy commands](heavy-commands.md), [a thousand agents](agent-memory.md), [across machines](across-machines.md) |
| How is the code laid out? | [packages](packages.md), [names](names.md) |
| How is it checked? | [the simulator](simulator.md), [the lab](lab.md), [the audit](audit.md), [its excuses](excuses.md), [the outside check](outside-check.md) |
