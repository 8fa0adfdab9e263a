# Status said to start a dead host's guest on any host, where it booted another VM's disk

**Found by** a model-run test that followed only the product's messages and the runbook.

**How it showed.** Two hosts each had a guest whose local disk had the same path. One host died. Status said to start its guest "on any host", and on the other host that guest wrote to the other VM's disk.

**Cause.** The messages of status, `why` and `definition` never looked at the VM's disks.

**Fix.** `RestartAdvice` words them all. A VM with local disks can be started only on its own host. The log lacks a guest's other local files, so no advice comes without the condition that every path is on shared storage.
Status now points to `waves why`, and no longer to the command that gives the VM up.

**Cost.** None.

**Test.** `LostGuestsTest.nothingSaysToStart…`.
