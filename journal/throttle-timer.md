# The timer that aborts a throttled QEMU

## The problem

With `auto-converge`, `migration/cpu-throttle.c` (v10.0.2) runs a timer every 5 s of the guest's clock. If the count of
looks for dirty pages has not grown since its last tick, it looks itself, and then arms itself again. That look takes a
lock that a blocked stream holds, which freezes the guest. Under emulation it also gives up the global lock while it
waits for the vCPUs. If the migration ends in that moment, its thread deletes a timer that is not pending, the tick arms
it again, and a later tick asserts on `ram_state`. No later commit to that file changes this, up to 11.1.

So a crash needs 5 s without a look, and then an end of the migration during the tick. A watchdog that cancels after 3.5
s cannot help if QEMU itself is frozen, or its monitor is reached through a frozen libvirt.

## Options

| option | outcome |
| --- | --- |
| turn the capability on after the thread has started, so that the timer is never armed | Not possible. QEMU refuses during a migration, and the migration object is not in the QOM tree. |
| a cgroup's quota | Not built. It needs privileges, slows the migration's thread unless vCPUs have a cgroup of their own, and outlives a dead agent. |
| `dirty-limit` | Not built. It needs KVM's dirty ring. |
| a `migrate` to nowhere, which zeroes the count | Not built. The timer stays, and would abort QEMU after the next copy without `auto-converge`. |
| **drain, cancel, and only then close** | The agent never breaks the stream under an overdue tick. It needs no monitor to unblock the guest. |
| **a migration with `auto-converge` that fails at once** | Its start arms the same timer and its end deletes it. This mends the ends that the agent cannot prevent, such as its own death. The capability stays on until it is done, so a new agent knows to do it. |

The last two are both in. The case that first showed the crash, which had lost a guest in each of three runs, lost none
in 19 freezes.

To try the second by itself, QEMU was frozen just after a tick and its agent was killed. With the watchdog killed too, QEMU
aborted at the first try. With the watchdog alive, it survived four of four.

## Needing no live process

With the agent and the watchdog both frozen, nothing read the stream, and the guest froze after 5 to 10 s.

| option | outcome |
| --- | --- |
| no throttle by default | `max_throttle_pct` has no default, and a site that sets it needs it. |
| so low a `max-bandwidth` that QEMU writes only outside the lock | Not built. By the source that is about 1 MB/s. |
| `TCP_USER_TIMEOUT` on QEMU's socket | Not built. libvirt makes that socket itself, and any local user can dial a port. |
| a kernel timer that wakes the watchdog with `SIGCONT` | Not built. It undoes a `SIGSTOP`, and no other way to stall. |
| **the watchdog relays the stream, and a kernel timer kills it** | The socket closes, however the process was stalled. A dead agent no longer breaks the stream either. |

The first relay gave up on an idle guest with a lease of 20 kB/s, which had lasted before. It gathered QEMU's empty sections
until they filled its socket, and a blocked write wakes only once most of that is read. It now keeps that socket small while
only scraps pass (`QemuHazardsIT.aThrottledCopyThatHasCaughtUpLastsOnATrickle`).

The agent's own watch for a stall was first taken out as needless. A watchdog that waits for a frozen libvirtd outlives its
stream, though, so an agent that was not reading never learned of the end. [One case is left](bugs/frozen-qemu-loses-agent-and-watchdog.md).

An early version, in which the agent drained, let the drain take the lock that a late reader waited for, so that closing did not wake that reader
while QEMU was frozen. The test of a frozen QEMU hung on it.

## Scraps that came in long reads

The relay took any read of under 16 KiB for empty sections, and made its socket small for those. The test of a caught-up
copy on a trickle failed once in a run of all tests, and never in 12 runs of its own. In a migration's first 0.1 s QEMU has
no threshold yet, makes no look, and wrote 5 MB of empty sections a second, in reads of up to 40 KB. One such read gives the
socket its full size, which then takes a trickle over 3.5 s to empty. That this was the failure is inferred from its timing.
A read now counts as scraps if it ends in empty sections, and the next is kept short.
