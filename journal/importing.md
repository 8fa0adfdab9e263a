# Reading other people's files

Sites and exports come from spreadsheets and from other systems, and many of their cells can be read in two ways.
[The manual](../docs/site.md) gives the rules. This file has the choice that was made in each such case, and its reason.

## What a site's reader refuses

| input | why |
| --- | --- |
| `1,024`, or `1.024` among semicolons or decimal commas | it may be thousands or a fraction. It is accepted if another number in the file shows the mark to be decimal |
| a heading that is misspelt or cut short, such as `afinity_group` or `max_downtime` | its column would be lost |
| a quote that is never closed, or a quoted cell whose lines read as rows | those rows would be lost. A note of several lines is fine |
| `0200` in a window | it may be a clock time or seconds |
| groups, or racks of one hall, that differ only in letter case, spacing, Unicode form or a final full stop | one would be taken for two |
| a hall that no link joins | its VMs would be left behind. A link to a hall with no host gets a warning |

## RVTools

| sheet | required columns | used if present |
| --- | --- | --- |
| `vInfo` | VM, Powerstate, CPUs, Memory (MiB), Host | VM ID or VM UUID, Template, Connection state, Cluster, Datacenter, vApp or Folder (as `app`), Primary IP Address, Cluster rule(s), Cluster rule name(s), min Required EVC Mode Key (as `needs`) |
| `vHost` | Host, # Cores, # Memory (MiB) | Cluster, Datacenter, in Maintenance Mode, in Quarantine Mode, vSAN Fault Domain Name, Current EVC or else Max EVC (as `labels`, with the earlier modes) |

- Use RVTools 4.2.2 or later: earlier releases can omit cluster rules, and then no VM has a group. Folder and vApp are
  empty unless its preferences ask for them.
- A workbook may be 256 MiB, and 2 GiB unpacked. Title rows and repeated headers are skipped. Internal column names,
  such as `vInfoVMName`, are read too.
- A custom attribute or tag that is named like one of these columns is told from it by its place. If that fails, the
  workbook is refused.
- A group is named `CLUSTER/RULE`. If clusters share a name, their vCenter and data centre come first.
- Cluster rules must be `Affinity` or `Anti Affinity`. Flags must be `True`, `False`, `Yes`, `No`, 1 or 0, untranslated.
- Names with commas under one kind of rule are several rules if a different cell of the cluster has one of them, and
  otherwise one name. The import names each cell that it splits so. Correct it with `--rule 'web, east'`.
- A host with a `disconnected` VM counts as down.

The columns were checked against RVTools' 4.6.1 manual and an example export in kubev2v/migration-planner. No real
export with cluster rules or internal names has been tried.

## OpenStack's lists

- Older clients, 6.0 among them, stop at 1,000 servers without saying so: give them `--limit -1`. The import warns of a
  list of exactly that length.
- A file holds one list. Two that were appended are refused.
- A server's host is matched to its hypervisor in any letter case, and under any domain or none. If several match, the
  server is left out, and they get no VMs.
- From compute API 2.88 on, the hypervisor list has no sizes; on an older cloud, drop the version.
- A hypervisor's vCPUs become its `cores`, and a server's project its `app` where the client prints one.
- Aggregates' properties and zones become `labels`. A flavor's `aggregate_instance_extra_specs`, required traits and
  unscoped keys that an aggregate has become `needs`, as does a server's zone if any destination is in it. Every other
  property is named. No list has hosts' own traits: add those.
- A host that no aggregate gives a zone is in the default zone, as such hosts' servers name it. Without `--aggregates`,
  a zone picks only the hosts that have a server in it.
- The hypervisor list does not show a disabled compute service. Leave such hosts out with `--to`.
- Every status counts as running but shut off, suspended, shelved and deleted. A running server with no host is named
  and left out.
- Soft anti-affinity becomes `soft_spread_group`, and soft affinity is left out. A group with no policy is an error.

These servers get a `cold_move_reason`, and are `blocked` until you clear it:

| server | told by |
| --- | --- |
| in `ERROR`, `UNKNOWN`, `RESCUE`, `VERIFY_RESIZE` or `PAUSED` | its status |
| with a GPU or another device of its host, or with persistent or encrypted memory | its flavor's properties, which need `--long`. SR-IOV ports do not show in these lists |
| with an ephemeral or swap disk | its flavor, unless `--instance-storage shared` says that Nova keeps such disks where both halls reach them |
| booted from an image | only with `--instance-storage local`. No list says where a root disk is, so otherwise it is taken to be shared, with a note |

These commands were run with python-openstackclient 6.0.0 against a mock of the compute API, but for
`aggregate list`, whose columns are from the client's source.

## The time that flow records cover

`import flows` writes `traffic.csv`; `--replace` overwrites an existing one. It sums the bytes between the addresses in the `ips`
column of `vms.csv`, and divides by the time that the records cover, which it prints. A gap with no flow under way, of over
five minutes and twenty times the usual gap, is not counted. Under ten stray records beyond such a gap, or any that lie
a year from the rest, are put down to a wrong clock: their bytes count, and their time does not. A record of over two
hours counts for no more than its own rate. `--over 24h` gives the time instead; use it if a spreadsheet has changed the dates.
