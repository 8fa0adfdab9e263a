# Windows, and a plan that can be published

No time could be promised to a tenant. One more VM changed the whole order of some halls, and the night put 99.6% of `kestrel`'s
VMs on other hosts than its plan had, because the leader plans again from measurements.

## Who keeps a window

The dispatcher only times the copies. The leader stops no guest in a window's last 15 s, and the ledger turns a commit that is
stamped in the last 10 s into an abort. The leader alone would not do: a guest that was ready when the schedulers failed is
committed by the next leader, at any later time. The 10 s cover an entry that the old leader logged and the new one commits.
Windows first went by the leader's wall clock alone. In 1,300 seeds of `bench/faults` with windows added, the two switchovers outside a window
both followed a jump of that clock, by 20 s and by 56 s.

| who could notice a jump | result |
| --- | --- |
| the leader's monotonic clock | Not built. After a suspend, and in the simulated fault, both clocks leap together. A new leader has no earlier reading. |
| the log's last time | Not built. It shows a jump back, but a jump ahead looks like an idle spell. |
| **the hosts' wall clocks, which come with each report** | A guest is stopped only if the leader and one of its hosts find the window open. No state is kept, and one wrong host holds up nothing. |

A window in seconds still shifts if the leader's clock is wrong as it stamps the `evacuate`.

A staged group can be split when its window closes, and one of two promises must then break.

| option | result |
| --- | --- |
| begin with twice the crossing's time in hand, and turn back before the close (0e2efda) | One of those seeds split a group 17 s before its close, and it stayed split for good. |
| let a split group ignore its window | Not built: it breaks the window by design. |
| **split only while `max_split_s` of the window is left** (afc3d25) | Both hold. A staged group needs a longer window, and `plan` says so. |

## The order

A third of `kestrel`'s apps were given a `not_after` of 3, 4 or 5 hours. Without windows its chatter is 1.96 TB.

| order | the night | chatter | windows missed |
| --- | ---: | ---: | ---: |
| the first to close goes first | 17,892 s | 10.4 TB | 0 |
| **the traffic's order, changed only where a window needs it** | 17,898 s | 4.8 TB | 0 |

The first remains as the fallback where the second would miss a window, as it may when racks and not links set the pace.

Each part was taken out in turn, over `bench/rules 1 40`, where 2,428 VMs have a window:

| taken out | VMs that `plan` calls late | VMs that miss |
| --- | ---: | ---: |
| nothing | 0 | 1, under faults |
| the rehearsal's parking of moves for one whose window has come | 297 | 34 |
| the dispatcher's going out of turn once half the slack is used | 0 | 7 |
| faster hosts for VMs with a window | 0 | 1 |

The misses had been put down to slow destinations, and 116025b gave such VMs faster ones. That was a wrong guess, removed in
887c2f9. The cause was the rehearsal: it queued a released move behind moves that the dispatcher would have parked. It then gave up
windows that could be kept, and the night followed its order.

In the 200 halls of [placement rules](placement-rules.md#the-check), 10 VMs missed their window, in two halls with faults, and
stayed where they were. Without faults none did.

## `--like`

The log keeps each VM's published host and time beside its request, and not in the inventory, which the next survey replaces. The
host is the same preferred host that a way back uses: all are booked before any other VM chooses. The times give only the order.
Nothing waits for its published time, since a night that ran ahead would then leave the links idle.

`bench/published`, on 18f541a with the staged groups' rule above. Each hall gets one more VM after its plan was published. The
shares are of VMs within half an hour of their published time, and on their published host.

| site | new plan: in time | with `--like` | night: in time, on the host | with `--like` | the cost to the night |
| --- | ---: | ---: | ---: | ---: | ---: |
| `kestrel` | 100% | 100% | 90.4%, 0.4% | 100%, 100% | 0.02% |
| `huawei` | 100% | 100% | 100%, 0.3% | 100%, 100% | none |
| `write-heavy` | 19.0% | 100% | 24.9%, 0.5% | 89.3%, 100% | 0.1% |
| `kestrel-real` | 100% | 100% | 14.5%, 1.2% | 16.5%, 100% | none |

How far one VM upsets a fresh plan is luck: another, at the head of `kestrel`'s file, shifts 2.7% of it, and none with `--like`.

The last two rows are bound by the forecast. `write-heavy` loses a link and runs 31 minutes late. `kestrel-real` compresses, which
its files do not say, and ends in 43% of the published time. A plan to be published should come from a surveyed cluster. Where
times must bind, the rows of `apps.csv` can be given as windows: `kestrel` then keeps all 9,000, in 17,916 s against 17,904.

What the plan knows decides whether its times hold. All of these nights ran with `--like`, and put every VM on its host.

| site | the plan knows | planned | the night | within half an hour |
| --- | --- | ---: | ---: | ---: |
| `kestrel-real` | the true `packed`, in `vms.csv` | 7,884 s | 7,805 s | 100% |
| `kestrel-real` | a survey of 60 s | 7,818 s | 7,802 s | 100% |
| `chatty-blind` | its files | 13,791 s | 13,753 s | 22.3% |
| `chatty-blind` | a survey of 60 s, with flow samples | 13,807 s | 13,756 s | 100% |

The first and third rows are from `bench/published`. The others are from a one-off simulation that surveyed, planned and
evacuated on one cluster, with no VM added. A blind plan's order is given up once samples show its chatter.

## The margins at a window's ends

A declared group obeys its members' tightest window. Copying may begin before it opens. No guest is stopped in its
first 1.5 s or last 15 s, which shrink for a window under a minute, and no group is split in its last `max_split_s`.
A group that commits at once must also leave time to copy a lost member again: 10 s and twice its largest member's time
on one stream, but at most a third of the window.
`plan` names the rule or window that blocks a VM. A VM that misses its window stays `blocked` until you `survey` files
with another.
