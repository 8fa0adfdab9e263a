# The newer columns, as people save them

At abb7adee, `waves plan` read 156 rewritings of a small site with stores, disks, `dedicated`, `uuid` and windows. Each differed in one way, such as its
separator, encoding, decimal mark or a stray row.

| file | same plan | refused with the line and cause, or rightly another plan | misread or crashed |
| --- | ---: | ---: | ---: |
| `vms.csv` | 35 | 28 | 0 |
| `hosts.csv` | 37 | 30 | 0 |
| `site.yaml` | 21 | 5 | 0 |

One refusal is of a label that two rows spell in different Unicode forms. It stays, since the files' names are never rewritten.
