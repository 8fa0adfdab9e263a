# The scripts of earlier bugs

Each of 273 scripts plays one bug that a model-run test found in de4e641b or before, on real processes. All ran once at abb7adee, on four crowded cores each, without their further cases.

| outcome | scripts |
| --- | --- |
| the bug shows | [staged-group-split-past-limit](../bugs/staged-group-split-past-limit.md), which is open |
| the set-up fails | `stopped-guest-forgotten-at-failover` and `bytes-land-after-lowered-budget`, which `checks/cases` replaces |
| right | the other 270 |
