# Nova's late orders

**Problem.** Nova may hold an order for any time: in a queue, in an image's download, or in a cast that nobody awaits. The leader took 70 s
of silence for an order's death, two hosts for a migration's identity, and its last list of servers for all that Nova would do.

| question | chosen | also considered |
| --- | --- | --- |
| Which booking is a request for? | Its request id ends with the booking's number, and the driver compares them | Logging the migration's UUID. A leader can die between its request and that entry |
| Who ends a migration at its source? | The driver, or the leader's abort of its own record. The leader mends nothing until the record has ended | A longer patience, which only moves the limit. The driver alone was tried, and [failed](bugs/cancel-leaves-server-migrating-while-agent-is-down.md) |
| Whose is a record, for mending? | The one that followed this leader's request. After a failover, one by the same user between the same hosts, made since 70 s before the booking | An event that the driver adds to the server's actions. A request that dies with its conductor would have none |
| When may a rollback destroy? | Each end reads the records first. The destination holds a lock from then on, which every arrival also takes | Refusing while a domain exists. A copy that is just being dropped would then leave its folder behind |
| What is bound for a host? | Its allocations in Placement, read again when its provider's generation changes | `/os-migrations`, which lacks builds |
| Is each allocation an occupant? | Only if its server has a task or runs there, or its resize is unconfirmed | Every one. Stopped servers and leaked allocations would keep a host from ever being empty |
| What stops a later claim? | A second reason on the disabled service, which the driver obeys. Placement is read after it is set | Refusing from the drain's start, which fails a server that was pinned to the host and could still have moved. A fixed wait: Nova keeps its spare hosts for as long as a build takes to fail |

**What remains.** Where people share the schedulers' user, a new leader may mend after their migration between the same two hosts, once that has ended or
has been with a conductor for 70 s.

**Cost.** While any host is vacant, the leader lists services and providers every 2 s. An empty host is known 2 to 4 s later, and not at all while the
cloud is unread. Each arrival reads its service's row. The driver wraps eleven methods of Nova, where it wrapped one. A stalled rollback holds up its guest's
next move to that host. The new driver cancels the requests of earlier schedulers, whose ids name no booking.

## Suspicions that were tried

Model-run tests of the connector had left these.

| suspicion | outcome |
| --- | --- |
| A cancel after a failover leaves a queued request alive | It showed against the mock cloud. Fixed: `NovaTest`, `checks/nova slow-image` |
| The leader resets a server that is still being prepared, so that other actions meet the late rollback | The same. After an administrator's reset, the rollback's guards apply |
| A second request's rollback on shared storage | No second request is made now. `checks/nova slow-preparation` held one for 90 s on shared storage, across a cancel and a failover, and nothing showed |
| Another's migration is aborted or mended, by a cancel or after 300 s | It showed against the mock cloud. Fixed: `NovaTest` |
| Another's migration to the booked host is offered, or finds its images removed | Fixed, as both now go by the request's id. One ran beside a booking with local disks, and took Nova's path |
| A server is copied with no task, so Nova takes any action | Fixed: `checks/nova early-restart` |
| Nova's cache deletes the backing file of an image that is set aside | [It showed, and is fixed](bugs/cache-drops-backing-file-of-set-aside-image.md) |
| A deletion that is passed on leaves dead taps | The driver now passes the saved ports on too. `checks/nova archive` counts the taps, and found only [a rollback's](bugs/rollback-leaves-a-port-at-the-destination.md). A deletion in the switchover was not counted |
| A new leader never sees a soft-deleted server end | It showed against the mock cloud. Fixed: `CloudInventoryTest` |
| A cordoned host is called empty while Nova builds there, and one that somebody enables stays open for 30 s | The cloud is asked about every vacant host, every 2 s |
| The driver's repeats lack a token for Cinder | By reading, Nova's rollback then keeps the destination's connection for the next boot. The driver now restores the source's. `checks/nova volumes` runs Nova's rollback with a stand-in for Cinder, which the lab lacks |
| A request that is cancelled in the queue keeps its NUMA claim | The driver now drops it: `checks/nova queued-claim` |
| A destination dies for good before the record | [It showed, and is fixed](bugs/late-record-boots-an-evacuated-guest.md) |
| An evacuation to the booking's destination stays `rebuilding` | [It showed, and is fixed](bugs/evacuation-to-a-bookings-destination-stalls.md) |
| A destination that reboots before the record never boots its guest | [Fixed](bugs/rebooted-destination-leaves-server-shut-off.md) |
| New schedulers call a host with an old driver empty | [Fixed](bugs/host-is-empty-without-a-guard.md), and tried against the mock cloud |
| A port that is deleted in the copy stays on the guest; a dying copy locks the other out of a shared image | Not tried |
| A survey measures no guest; `why` does not name a disabled service | Not tried |

**Failing runs.** The first removal of an archived server left its domain defined, since Nova's clean-up saves the server before it undefines that. The
first `revert` waited in vain: its kill came just after the commit, so the guest was in doubt, and the check did not yet resolve that.
One run of `image-cache` was blocked by the agent's new trial of a link in the folder of instances, which it cannot write. That trial has been mended.
One of `slow-image` failed in its set-up, which waited for guests that had already moved to be listed as staying.

**Later runs.** With the guard on others' disabled hosts, `--short`, `archive`, `destination-reboot`, `dead-destination` and `disabled-claim` passed, once each.
The whole of `checks/nova` was not run.
The first `rebooted-pins` failed in its set-up, as one CPU left a host too few vCPUs. One `outliving-port` failed with schedulers that lacked its fix.
