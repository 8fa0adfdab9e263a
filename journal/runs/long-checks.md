# The long checks

Each ran once, on cores that other tests shared, at loads of up to 170. Failures come first.

| check | commit | result |
| --- | --- | --- |
| `checks/promises`, `five` 310901 | a13b9110 | **failed** `obeyed`, `settings`, `lowered-budget` and `recovers`. A large command had no answer in 120 s. Untraced |
| `disks` 207171 | a13b9110 | **failed** `reasons` and `report-costs`. The check's own self-test then divided by zero |
| `drains`, `storm`, `crashes` 310901 | a13b9110 | **failed** `report-costs`; `no-traces`, in Jetty's `getAsyncContext`; and `pause`, at 1.01 s |
| the whole `checks/nova` | a13b9110 | passed all 73 faults and its first nights, then **failed** in `archive`: "gave up on the end of its tap". That is fixed, and [every part has run since](nova.md) |
| `bench/faults` | | **15 of 10,002 trials failed** ([the seeds](../bugs/untraced-seeds.md)) |
| [a whole hall with faults](whole-hall.md) | a13b9110 | **late**, with every promise held |
| `.ci/run` | 53a59060, f40535b4 | **failed** on a file's format, a nullness error and a type error. All three are mended |
| the scripts of earlier bugs | 56aa311e | 270 of 273 right. `staged-group-split-past-limit` shows, and two set-ups fail as before |
| the ten other scenarios of `checks/promises`, 310901 | a13b9110 | passed |
| `checks/disks`, under each driver | 56aa311e | passed, with 105 moves each |
| `tools/upgrade-check`, from four releases | 56aa311e | passed |
