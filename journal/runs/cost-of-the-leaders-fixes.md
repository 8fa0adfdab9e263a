# What the fixes of the ledger and the verdicts cost

Each VM's requests are now ranked, and each host's verdict weighs more witnesses. The first 75 s of `bench/api 9000`, with 9,750 VMs and 672 agents, ran three times
on each commit in turn, on 32 idle cores. No drain was open, and no guest had disks.

| median ms | de4e641b | 9c9af04a |
| --- | --- | --- |
| first `survey` | 1,425, 1,353, 1,015 | 1,415, 1,401, 1,263 |
| `evacuate`, with its check | 3,332, 3,028, 2,903 | 3,001, 3,052, 3,245 |
| a command | 8.4, 9.2, 7.1 | 8.0, 7.8, 8.8 |
| its p99 | 32.6, 48.8, 28.8 | 51.4, 42.8, 42.6 |
| status | 8.9, 9.1, 7.4 | 8.7, 7.8, 8.6 |
| hosts | 15.3, 16.2, 13.9 | 15.2, 14.1, 17.2 |
| `waves racks` | 932, 962, 892 | 1,030, 828, 858 |

The ranges overlap in every row. Nothing was timed at a region's size.
