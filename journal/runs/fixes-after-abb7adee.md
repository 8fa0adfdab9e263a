# The runs that failed after abb7adee

| commit | run | failure |
| --- | --- | --- |
| before 7f26e05c | `ReplicasIT` | Another process took a stopped scheduler's port. The tests' clusters now reserve theirs against each other. |
| e71add23 | `mvn verify`, on crowded cores | A second `drain --when-empty` exited with 1 in place of 2, a regression. It is now refused before it sends anything. |
| e71add23, 3974b0a6 | `tools/no-skips` | The wider sweep of `StorageFaultsIT` was skipped. It now runs a sample. |
| 92f52bba | `.ci/run` | `ArchiveIT` found a link to a journal file that did not yet exist. It also deleted an archive whose cache was still being made, and that training had not ended two minutes later. |

Three model-run tests of abb7adee found 51 bugs in an hour. Four tests of the fixes found 30 more, most of which those fixes had brought in.

A fix breaks the set-up of the script of `program-ended-starts-a-waiting-program-on-a-host-in-use`, since no run waits with leave any more. `LocalRunTest` stands for it.
