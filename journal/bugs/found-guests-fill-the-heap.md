# Found guests could fill the schedulers' heap

Found by a model-run reading of the known limits. Agents could add 500,000 guests to the log, whatever the heap.

**Cause.** Only inventories were measured against the heap.

**Fix.** Found guests keep the ledger within twice the inventory and 10,000 VMs more, as VMs that files leave out do.
Replay checks this too. Guests beyond it are strays, which keep their rack from being safe.

**Test.** `LaterFilesTest.foundGuestsAreBoundedByTheInventory`.

**Cost.** Guests beyond the bound move only once the files list them. It is a rule of log format 3.
