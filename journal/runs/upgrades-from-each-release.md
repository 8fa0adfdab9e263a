# Upgrades in mid-night, from each release

`tools/upgrade-check OLD` at 2cf8f8b9, once for each release, on three shared cores. The earlier build runs `examples/demo` with three schedulers, takes snapshots, and is killed with moves open.
This build opens the same folders, must show the same night, and finishes it with the earlier agents.

| release | format | moved and moving at the kill | result |
| --- | --- | --- | --- |
| 2427b3e | 1 | 4 and 4 | passed, in 114 s |
| d6cb82d | 2 | 5 and 5 | passed, in 106 s |
| f16facc3 | 3 | 4 and 6 | passed, in 101 s |
| de4e641b | 4 | 4 and 5 | passed, in 180 s |

The night of de4e641b also had a rolling drain with one host waiting, nine whole seeds and four images set aside. All were the same after the upgrade. The drain was then rolled to its end, and the images deleted.

All schedulers are replaced at once, so these runs say nothing of schedulers of two releases side by side.
