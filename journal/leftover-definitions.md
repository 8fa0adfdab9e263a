# A definition stays unless it is proved to be a leftover

**The problem.** Two hosts can define one VM, and only one has its newest disk. Three functions decided which definition counted, and each believed the ledger's row,
wherever that came from. Model-run tests on real libvirt found four ways in which a rack with a VM's only current disk was called safe: by a row of the files, by a
restored backup, by a namesake on a host that was off, and by a store that only definitions which stay were using.

**The rule.** `ShutOffDefinitions.isLeftover` alone calls a definition a leftover. [The manual](../docs/shut-off-vms.md#leftovers) lists what it asks for. Any other definition
is the VM itself or stays, and one that stays is logged with its storage in `AgentState.staying`.

| question | options | chosen, and why |
| --- | --- | --- |
| What proves where a VM is? | the lack of an `unproved` mark, as before; a positive mark | `ObservedVm.proved_in_era`. A missing mark was every path's default, and files never set it. Logs of format 6 have no proof, so running guests get theirs from the first listing. |
| Does a proof outlast a restore? | yes, once the host has listed the VM again; no | No. The first was the plan. But the VM may have been started and shut off on a second host in the lost part of the log, and the first host then still lists its old definition. |
| Does a commit prove it, if nothing proved the source? | no; yes | Yes. Otherwise a VM that was never started would stop moving as soon as any host defined it again. The next row covers a rival whose agent joins late. |
| Can a definition have run unseen? | assume not; doubt every definition when its agent restarts or is silent; doubt only those with data of their own; have agents list their disks' modification times | The third. The second would keep a site that defines every VM on every host from emptying a rack after each upgrade. The last is exact, but older agents do not list them. |
| And one that was seen to run, as a stray? | forget it when it stops; log its name | `AgentState.ran_as_strays`. The ledger keeps a VM on a silent host, so the row never shows that run. |
| What does a silent host count for? | its logged names, judged again by name; its logged verdicts | The verdicts. A name that was the VM itself is the one exception: it ceases to count when a commit or a start takes the VM elsewhere, unless it has saved memory or another UUID. |
| Does a VM that is left keep its store occupied? | never, as before; always; unless it was left for what takes the store down | The last. With the second, `evacuate --leave-shut-off` could never finish. With the first, a reboot in one hall freed a store in the other. |
| What of a definition that an agent only names? | a leftover if its VM is elsewhere; it stays | It stays, unless the log already has it as a leftover, since it may be a namesake or be saved. It may use any store. |

**Cost.** After a restore or an upgrade, a shut-off VM that two hosts define stays until it is started or one definition is removed. A row grows by 3 to 10 bytes. A host's
record grows by the storage of each definition that stays, for its first 1,000.

**Since then.** That choice missed a run in a silence of under about 5 s, or while no leader was up. [Use marks](use-marks.md) have replaced it with the fourth option.

**Tests.** `NewestDataTest` gives each simulated definition a data version, and draws starts, copies, namesakes, files, restores, failovers and power cuts.
`-Dwaves.seeds=N` runs more of its histories. `StayingDefinitionsTest` has one case for each row above.
