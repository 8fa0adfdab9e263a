# Status names a host that a guest has left

Found by a model-run check of the record of a night. A guest was booted again on another host. After a shutdown, status
named the old host for some 15 s. After a power cut it did so for good, though it also listed the guest as a stray.

**Cause.** Hosts listed their guests every 20 s, and the ledger takes a stray only for a VM that it has nowhere.

**Fix.** Each driver looks four times a second at which guests there are, by a call that asks no guest anything, and the
agent lists them when that changes. If a VM's host is silent and another runs a guest of its name, its row says that its host
is in doubt, and names the other.

Also weighed: to have each read of a VM wait for a listing. That would not serve the lists of VMs, and under libvirt a
listing makes a trial of every guest's migration.

**What stays, as an [assumption](../../docs/promises.md#what-is-assumed).** Status lags by the look, the listing and a commit. While the old host is silent, the `host` field keeps
naming it. That host may be cut off and run the guest too, so the ledger follows only once it is declared off.

**Tests.** `HypervisorContract.noticesGuestsThatComeAndGo`, `HostAgentTest.aGuestThatStartsOrEndsIsListedAtOnce…` and
`DoubtTest.aGuestOfASilentHostThatRunsElsewhereIsSaidToDoSo`.

**Cost.** Four reads of a folder, or four calls to libvirt, each second.
