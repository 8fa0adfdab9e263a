# Guests that cannot move

**The problem.** A guest whose attempts failed early was retried for ever, while status promised the end in 4 s.
The dispatcher counted only failures that came at the switchover, and blamed those on the pause limit. So a guest
whose destination lacked a device was told to loosen its limits, and a host on which nothing could start was tried
44 times and never named.

## Where the knowledge lives

| option | for | against |
| --- | --- | --- |
| in the dispatcher's retry count | it is there already | It sees only an abort's text, not which side failed. It knows nothing before a request, so `survey` could not ask it. |
| in the log | it outlives a leader | A finding would have to be withdrawn by another entry, and a listing says the same again within a second of an election. |
| **in the leader, beside the listings** (b3896c3) | It has both sides' reports. The planner takes it as one more input, so `plan --cluster`, `evacuate`'s check and the night agree. | A new leader spends three or four attempts on a guest that fails only when tried. |

Only the last was built. The dispatcher needed one changed line: to it, such a guest is one with no destination.

A listing can be 20 s old, which is too old for a survey that follows a change. The survey's entry therefore asks
every agent for a new one, by a number in its grants, and the command waits until all are checked.

## Whose fault a failure is

A destination that refuses a guest may be broken, or the guest may be. Blaming the host for every three failures lets a
few faulty guests close the only destination again at each trial, so that the sound ones never move. Blaming the guest
blocks a whole queue behind one bad host. So:

- A guest is given up only once it has failed on three hosts, or three times with no other host to try.
- A host is closed by three different guests, by one that then moves elsewhere, or by three failed starts if it has taken no guest.
- In a host's trial, guests that have not failed there go first. A failed start ends the trial.
- A guest that is itself on trial, or failed on a host that then took another, is not held against any host.

The first version let no guest that had failed on a host close it again. A sound guest whose only place was a broken
host then collected three failures in the trials, and was listed for a cold move.

`ImmovableGuestsTest` has each case, with five faulty guests of eight and one destination among them.

## Size

The destination used to be started with the inventory's size. That is wrong for a guest with DIMMs, since `-m` is the
base alone, and for any guest whose row is stale. Dropping `-m` from the manual's script would have left scripts
already written broken, so the admission now logs the base size from the source's listing (0cb403d). A guest that is
larger than its row is blocked, because room was held only for the row.

## Large guests on QEMU

Each was run on QEMU 10.0.2 under emulation, through the driver alone.

| case | 2427b3e | now | why |
| --- | --- | --- | --- |
| 64 GiB with 500 MiB filled, at 20 MB/s, ready for a throttle | cancelled after 5.8 s | moved in 33.8 s, the time of its 676 MB | QEMU looks for dirty pages only when what is left is under `downtime-limit` times the bandwidth, and the limit ends at 2,000 s. `avail-switchover-bandwidth` replaces the measured bandwidth in that product. |
| a destination that preallocates 12 GiB | failed after 10.5 s | ready after 27.3 s | Its monitors listen before it touches its memory, so the wait that ran out was the one for an answer. |

The first idea for the watchdog was to count bytes sent as a sign of life. That would have let the copy run with no looks,
and QEMU's own timer, which takes the lock that a blocked stream holds, then fires every 5 s whatever the stream does.
The watchdog could not have cancelled in time. Keeping QEMU looking keeps the old argument whole.

The first guess for the wait was a second for each GiB. A busy machine took 2.3, so the limit is 30 s and 4 s for each GiB.

## When each cause is found and tried again

| cause | found | tried again |
| --- | --- | --- |
| `cold_move_reason` in `vms.csv` | by `plan` | when a `survey` clears it |
| the hypervisor refuses: a passed-through device, a disk format, a QEMU version | by `survey`, or within 20 s | within 20 s of the cause's end, or at once on `waves move VM` |
| it has shut down or panicked, or [something other than its owner has paused it](paused-guests.md) | as above | as above |
| it has over 1% more memory than `vms.csv` says | as above | when a `survey` corrects the size |
| every libvirt destination lacks something that it needs | before any attempt | within 30 s of the cure |
| its attempts fail | after three failures. From the second failure on, up to three other hosts are tried | on `waves move VM` or `evacuate`, when one of its hosts' agents restarts, and on a timer |

The timer starts at a minute and doubles up to 30 minutes. It starts at 30 minutes if the failure came after a whole
copy, since each such try pauses the guest. A new leader tries afresh.
