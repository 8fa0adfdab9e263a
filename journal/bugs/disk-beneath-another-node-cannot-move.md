# A bare guest whose disk lies beneath another node cannot move

**Found by** moving guests with unusual disks: a read-only disk that also backs another, and a CD-ROM under an unused node.
Each was stopped three times and then blocked with "Node has active parent node".

**Cause.** The bare driver [gives the disks up itself](../others-acts.md), and took them in the order of their devices.
QEMU gives a node up only after all that rest on it.

**Fix.** The nodes that lay above a disk when it was latched go first. A job's filter that came later is not among them, so
QEMU still refuses beneath it. To give up all nodes with one command would have lost that.

**Test.** `QemuHazardsIT.aGuestWithADiskBeneathAnotherNodeMoves`.
