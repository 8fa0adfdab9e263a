# The page shows a VM's past for its present

**Open. Found by** a model-run test of the page in Chromium. Nothing has been built.

| steps | expected | shown |
| --- | --- | --- |
| Evacuate, and then drain a host on which a VM landed. | its present state | a green "moved", and a search for `blocked` finds nothing |
| Finish 6 of 6, and then shut two of those VMs down. | the figures stay | "4 of 4", also in `status` and `drains` |
| Move shut-off VMs. | like any other that moved | amber, sorted above those that wait, and 0 GiB |
| Search for a rack that is being drained. | its VMs | none |
| Evacuate after an earlier drain. | the evacuation's own VMs | that drain's too, with a negative `start_s` |
| End a drain early. | what `waves drains` says | "Left 1" for "0 left, 1 given up" |
| Plan with a saved VM. | 1.01 times the memory sent | 1.13, since its memory is left out of the divisor |

**Cause.** The report takes a VM's row from the evacuation wherever that has one, and counts an evacuation from the VMs that exist now.

**Tests.** `PresentStateTest` has the first two, and is expected to fail.
