# Runs that failed among the first fixes after de4e641b

| run | what failed | cause |
| --- | --- | --- |
| `.ci/run` at dc01d871, on a crowded machine | `SeedingTest`, seed 9 | The audit demanded a move to a drained store. See [the changed checkers](../changed-checkers.md). |
| the same | three tests of `PageIT` | They timed out after the change to the stale page, and were mended. |
| the same | two tests of `OperatorIT` | Their stand-in agent did not tell of its storage, so its racks were unknown. |
| the same | `ApiIT` | `docs/openapi.json` had not been made again. |
| `.ci/run` at fd3b193a | `ReplicasIT.aReplacedSchedulerCanBeRevoked` | A revocation is now sent once. The stand-in agent kept only its last message, so later news of addresses erased it. It now adds them up, as real agents do. |
| `FollowerIT` | a mark could not be read | The first fix for a restored mark read it by a name that had since changed. |
| `bench/faults --disks`, 300 trials | 50, 98 and 146 | A disk is blocked by a store in a rack that stays closed after its evacuation. They are untraced. |
| the same, a few commits earlier | 15 | A group stayed split after a retreat. It is untraced, and the seed has shifted. |
| `bench/faults --drains`, 900 trials | 7000234 | It fails at de4e641b too. |
| the same | 7000635 | Two guests stayed on a drained host, which was not called empty. It passes at de4e641b. |
