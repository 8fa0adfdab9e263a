# One verdict, on evidence from every witness

**The problem.** Racks, drains, events, the night's caveats and `--done` each composed "safe" or "empty" from maps of objections, so
whatever nobody had put in a map counted as none. And a VM had one store.

**The rule.** `PowerOff` judges a host's own guests, by the log and its listing. `Witnesses` adds a finding from the fresh listing or the
probe, the cloud, hosts outside the inventory, and the disks. `Evidence` alone weighs them, and a host without evidence is unknown.

| question | options | chosen, and why |
| --- | --- | --- |
| What is logged of a guest's storage? | its stores; each file's hash with its store | The second. With stores alone, a destination that lacks a folder either forgets a read-only image or keeps a moved disk's old store for ever. |
| Does the store of its row still count? | always; never once disks are listed; while a disk is in no folder | The last. The first never ends green, and the second loses a Ceph disk beside an NFS one. |
| Where is the index by store? | in the ledger; in the leader, following the table of VMs | The leader, so that followers pay nothing. |
| When was a drain's host empty? | ask when it is given back; log the first finding | The log. A host is often off by the time that it is given back, and lateness needs the time. |
| What does a host that never listed its guests leave unknown? | nothing; every store, and every host that has an address | The second, or removing a listing would make a rack safe. |

**Cost.** One more row in a VM's first record, and one entry each time that a drain's hosts are found empty. A leader dials the hosts that are off
every 5 s, so that events follow reads. A QEMU that no agent can ask leaves every empty rack unknown. None of this was timed at a region's size.

**What failed.** The first run of the new tests never ended and took 31 GB: the leader logged its finding again and again, since the ledger did not yet apply it.
Five tests of the page and the commands failed because their stand-in agent passed for an old release. `SeedingTest` failed on
[the audit's rule for blocked disks](bugs/disk-lands-on-a-drained-store.md).

**Tests.** `LostEvidenceTest` draws halls, checks each verdict against the truth, and then kills, freezes and ages agents and fails the leader over. It also takes a cloud away.
13 of its 24 halls fail on the earlier code.

## The simulator's wrong answers at de4e641b

| seeds | cause | outcome |
| --- | --- | --- |
| nights 5000680 and 5007795, cached 9300131 | A host was declared off, and booted a guest under 0.1 s before the read, while the leader's probe could not reach it. Each answer said that it rested on the operator's word. | Open, as [a live host taken as off](bugs/live-host-is-taken-as-off.md). Nothing that a leader sees tells it from a host with no power. |
| drains 5000905 | `cancel --all` and then `drain --resume` filled a safe rack. | [A drain's reach is now fixed](bugs/cancel-all-lets-a-drain-fill-a-safe-rack.md). |
| drains 5000251, disks 5000082, cloud 5001363 and 5001894, probably disks 5000706 | The audit charged a drain with a host that the files lacked until it had ended. | The audit counts such a host while another keeps the drain open, or once a read shows it (`DrainsAuditTest.aDrainThatEnded…`). |
| drains 5001892 | A dropped host held its turn. | [Fixed](bugs/retired-host-hangs-rolling-drain.md). The audit still takes a rolling drain's hosts from the true site, and so can miss that files have added one. |
