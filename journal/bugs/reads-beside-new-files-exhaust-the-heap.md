# Reads beside new files run the schedulers out of memory, at a heap that their own check accepts

**Found by** a model-run test of b41f9d86 on real processes. Class names are those of that release.

**Fault** Three schedulers have the documented 512 MiB, and evacuate a generated hall of 44,000 VMs, which their check admits. An operator gives the files again a few times, each with another `max_downtime_ms`.
Meanwhile two clients read `/v1/vms` and four read `/v1/report?vms=true`, 2 s apart, which is half of what api.md allows at once. Expected: answers, or 429 and 413. Got: the leader collects garbage until it is deposed,
`evacuate` finds no leader, and a scheduler exits with 3 at the 4th to 7th change. The readers follow the lead, so in the run that went on (`GO_ON=1`) a second one ended 37 s later, and the majority was gone.
It showed in 3 of 3 runs, one of them with only one reader of each kind. With no readers (`CONTROL=1`), ten changes pass.

**Promise.** A heap of 512 MiB is enough for what is admitted, and "answers that their readers have yet to take" are kept to an eighth of it. A client that only reads harms no other.

**Cause** `ApiServer.answer` builds the whole result and its JSON, 16 to 28 MB for each read, before `send` asks `answersKib`. So a refused read costs as much as a served one, and `listings` and `pages` count reads whatever their size.
`Bodies` allows for two inventories in a leader. Class histograms showed up to four, and 370 to 380 MiB of live objects with no reader at all, while plans of earlier files were in force or being made.

**Fix.** Each route has a `Footprint`, which it reserves from `WorkingMemory` before it builds anything. Commands, previews, backups and the check that a hall fits reserve from the same quarter of the heap.
JSON is compressed as it is written. On a heap this small, new files wait while a plan is being made. See [clients' shares](../client-shares.md).

**Cost.** One client's large requests run one after another. On the least heap, they also wait for other clients'.

**Test.** `ClientSharesTest`, `BodiesTest`, `JsonBatchesTest`, and `checks/saturate`.
