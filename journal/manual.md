# The manual

The manual grew a feature at a time, and nobody had read it cold since. So a newcomer tried it: a model that had not
seen the project, and was given only `README.md` and `docs/`. No person has made such a trial.

It ran a night on a lab, with a pause, a budget, a cordon and a killed leader, and took the hall back. It then wrote a
site of five VMs, with a group, a `needs` rule, a window and a VM that forbids compression. It published that plan, added
a VM, and ran the night with `--like`. Both audits held all nine promises, and the five VMs went to their published hosts.

| what it found | what was changed |
| --- | --- |
| After `return`, `waves racks` said "rack-1  safe to power off" and named no hall. Both halls have a `rack-1`, and the one that had been emptied first was full again. | It names the hall first, and the manual says that `return` swaps it. |
| The practice night is forecast at 22 s, too short to steer by hand. The practice had no pause, cordon, events or return. | It lowers the budgets first, and has those steps. |
| A plan said that it takes 22 s, over a floor of 35 s. | The plan and the glossary say that the floor is uncompressed. |
| The plan's line `packing` is in no page, and reads as if it were about placement. | It is `zstd`. |
| `status VM` said "0.0 GiB sent" of a copy that had sent 6 GiB. | It says that the copy in flight is not counted. |
| A window that opens after 60 s was said to open after 1m02s. | The line speaks of the first switchover, and the manual gives the margin. |
| Seven settings of `site.yaml` were refused as missing, and no page said that they are required. `02:00` is a time on the command line, but not in a window. | The manual says both. |
| A window in seconds counts from the acknowledgement, so it can be open before a later `--start`. | The manual says so. |
| With `WAVES_CLUSTER` left over from a lab, `plan` "from the files alone" looked for a leader and failed. | The manual says so, and the practice unsets it. |
| The runbook never mentioned a published plan, flow samples as a step, or VMs blocked by a rule or a window. `apps.csv` calls its times a window, though they bind nothing. | Added, and told apart. |
| The page on pauses explained "the last case", under which another row had since been added. | It names the case. |
| The importers read OpenStack and vSphere, whose guests no driver can move. Only another page said so, and only of OpenStack. | Each importer says so. |
| The archive lacked the journal and `checks/README.md`, to which its pages link. | It holds them, and `ArchiveIT` follows every link to a file. |

## Left as it is

- A `cordon` that leaves a VM with no host answers only "Committed". The next `status` shows the block and its remedy.
- On another lab, with a switchover about every second, one step of 8 Gbps in the tenants' load was charted as chatter. The
  same page gave 0.86 Gbps of chatter by flow samples. The cause was not traced; the manual's limits name the case.
- Six VMs of one host that were moved `--first` crossed one or two at a time, and the last took 39 s.
- A steering command does not repeat what it did, and `return` has no `--watch`.
- A paused night that had moved nothing was shown in "wave 3 of 3".
- Status gives a window's opening in UTC, and other times in the machine's zone.

## From cases to rules

The manual had grown to 42,000 words by `wc -w`, and much of it listed cases where a reader needs a rule. It now has about
27,000. An operator reads three pages in order, and the rest is reference.

Options that `--help` lists and endpoints that `openapi.json` lists were cut. Most of the saving, though, is text that moved:
the tables of thresholds and rare cases now stand at the ends of the journal's files, beside their reasons, and were not
rewritten. The promises were left word for word, since each case there bounds a promise. Nobody has yet read the new manual cold.
