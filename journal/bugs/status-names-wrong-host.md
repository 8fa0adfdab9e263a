# Status names a host that a guest has left

Found by a model-run check of the record of a night. A guest was booted again on another host. After a shutdown, status
named the old host for some 15 s. After a power cut it did so for good, though it also listed the guest as a stray.

**Cause.** Hosts list their guests every 20 s, and the ledger takes a stray only for a VM that it has nowhere.

**Fix, in part.** If a VM's host is silent and another runs a guest of its name, its row says that its host is in doubt,
and names the other. The ledger does not follow by itself, since a silent host may run the guest too.

**Still open.** For up to 20 s nothing shows the change. To close that, each read of a VM would have to wait for a listing
from every host, and under libvirt a listing makes a trial of every guest's migration.

**Test.** `DoubtTest.aGuestOfASilentHostThatRunsElsewhereIsSaidToDoSo`.

**Cost.** None.
