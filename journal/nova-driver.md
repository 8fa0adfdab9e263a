# The driver inside Nova

**Problem.** Nova must start and record each move of its guests, and its own monitor leaves no moment for a commit. A prototype showed that a
subclass of its libvirt driver can leave the transfer to the agent, by a file that is renamed. It took every migration, needed Nova's queue to be
lengthened, and left a guest in `ERROR` when the destination's nova-compute was down for 70 s.

**Design.** Each booked VM has a folder on its source's disk. `Offer` describes its files. A rename decides each race between Nova's rollback and an
attempt, and both sides sync the folder after one, so a reboot cannot undo it.

| question | chosen | also considered |
| --- | --- | --- |
| How does the driver know that waves asked? | The agent writes the booking first, and Nova is asked only after that | Asking the agent over a socket: a dead agent would then send the guest down Nova's unpaced path |
| What if Nova runs without the driver? | The driver holds a lock, and the agent notes no booking without it | Trusting the configuration. One forgotten host would move its guests outside every budget |
| Nova runs one migration a host by default | The driver returns once it has offered, and follows the offer on a thread of its own | Telling operators to raise the limit. With the default, a group's second guest would wait for ever |
| A service is down during Nova's last steps | The driver repeats them until they succeed, from a saved file | Mending by the public APIs. None of them corrects a server's host, or ends a migration's record |
| When does an attempt take the offer? | Before the destination starts a QEMU | At the stop. Nova could then delete the destination's folder under a running copy |
| Local disks | The destination's driver removes the empty images that it has just made | Letting the agent replace them. It could not tell them from a disk that holds data |

**Found by reading Nova's source.**

- Nova binds a guest's ports to the destination when libvirt says that the final copy is over. That is before the commit, so an abort would have left
  the guest running at the source with its ports elsewhere. The driver drops that event for a guest that it has offered.
- Nova deletes the source's folder once it hears of the landing. So the agent tells it only after it has set the disks aside.
- A deletion goes only to the host that Nova's record names. The driver passes it on to the destination.

**Trials.** `checks/nova` killed each of ten services at each of seven steps, and three times kept a nova-compute down for 70 s. Guests were emulated, and the
message library's sleep was shortened. The steps are seen from outside, so a kill can land a little after its step. Of the 73 trials, one left
[a guest unplugged](bugs/late-switch-agent-unplugs-a-returned-guest.md), and passed after that fix. The first 50 were not run again.

**Two checks that had been eased.**

| commit | what it let through | now |
| --- | --- | --- |
| 82eef794 | The lab's Neutron allowed 600 s between heartbeats, in every part | It has its own 75 s. `late-switch` alone stands in for the heartbeats of its frozen agents, and `dead-switch` lets them run out |
| a76ed394 | The tenant booted only once the hall was disabled | It boots at once, and `late-boot` also forces a boot on a host that has just been disabled. The tenant repeats a reboot that gets a 409, which Nova gives during any migration |

**Cost.** The driver uses private methods of Nova's compute manager, so each release of Nova must be tried with `checks/nova`. Ports are bound only
after the landing is logged and settled. A flat or VLAN network does not wait for that, but a tunnelled one may.
