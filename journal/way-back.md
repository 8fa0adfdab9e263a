# The way back

Files with the halls swapped already made a second evacuation. But it emptied the other hall of its own VMs too, and
placed every VM afresh. `waves return` takes only those that left, and each to the host that it began on.

| choice | the other option, and why not |
| --- | --- |
| The ledger swaps its own inventory. | Swapped files from the client: the files of the night after no longer say where a VM began. |
| A repeat asks again for the same VMs. | A plain swap: a second `return`, or a retry with a new id, would send them out again. |
| The original host is the goal's preferred host, as with `--like`. | A hard rule: one full or dead host would strand its VMs, and their groups. |
| It is refused while original hosts are silent. | Going ahead: racks that were called safe are likely to be off, and their VMs would fill other hosts. |

In the simulator, with no faults:

| site | out | back | VMs on their original host |
| --- | ---: | ---: | ---: |
| `kestrel` | 17,910 s | 17,930 s | 9,000 of 9,000 |
| `huawei` | 19,090 s | 19,090 s | 9,000 of 9,000 |

Times are to the nearest 5 s. Where a VM began is harder to know than it looked. Files that list a cold-moved VM in its new
hall used to reset it, and now do not. A VM that wrong files put in the hall, and that was only ever seen in the other, does not return.

## Rules and windows

| case | what happens, and why |
| --- | --- |
| The original host lacks the VM's `needs`. | It goes there, and to no other unlabelled host. Often only the new hall is labelled, and the rule stranded every such VM. It has run on that host. |
| A spread group began too close together. | One member gets its host, and the others go elsewhere. That a VM ran there shows nothing about this rule. |
| A window in clock time | It is dropped only if it has closed. At first all were dropped, even one that a survey had given for the way back. |
| `move --back` after the window | It is blocked until the files give another. It pauses the guest like any move, within the same night. |
