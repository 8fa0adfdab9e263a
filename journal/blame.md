# A guest that a host cannot take is that guest's trouble

**The problem.** `survey` said that a hall fitted, though its destination lacked a bridge, an ISO and a secret. In the night, three guests whose consoles listened at their source's
address got a sound host called failing, and plain guests waited for it. An identical host refused any guest with two cores in a socket. All on system-mode libvirt 11.3.

**Needs are atoms.** A survey used to send one question for each kind of guest. With a volume in it, every guest would be a kind of its own. Now each need is a question, so
10,000 guests on one bridge ask about it once. An arrival judges the same list with the same code, so the two cannot disagree.

**The plan follows the answers.** The leader keeps them, and asks again when a night begins, an agent joins or a guest is refused, and every 30 s while anything is lacking. They are not
logged: a finding that is lost costs one attempt, which changes nothing. For the planner each set of refusing hosts becomes a label, so placement, repacking and advice needed no new rule.
Before, a guest was given up after three destinations, even if a fourth had its bridge.

**Whose fault is a failed start?** No list of needs is whole: a fixed port can be in use.

| option | why not, or why |
| --- | --- |
| Every refusal is the guest's | A host that can start nothing stays the emptiest, and every guest tries it. |
| Sort libvirt's error codes | A port in use and a missing `/dev/kvm` are both "internal error: process exited". |
| **Start an empty guest** | Chosen. It is a second Prepare with the guest's name and machine and no device, cancelled at once. So it is under the same note and mark, and dies with its connection. |

Under bare QEMU the operator's program starts the guest, and nothing can be asked of it beforehand.

**So the leader weighs the evidence.** Three guests that failed to start or load used to close a sound host for a minute, and sound guests waited. Now that only puts the host in doubt: those guests are
kept off it for 10 s, and while it receives others. One landing clears it. Six different guests in a row close it. If no other guest comes, it is closed only if it holds none that it took, and some of its
guests have not failed on a host that does. Losses after a commit close it as early as before.

| option | why not |
| --- | --- |
| Call every failed load the guest's | A host with other option ROMs fails every load, and each costs a pause. |
| Try every guest before closing | On a large hall that is thousands of pauses. |
| Count only guests that then move elsewhere | An only destination, or a hall whose storage is down, would never be named. |

**Closing is not blaming.** Six faulty guests in a row, or a hall with only faulty guests, cannot be told from a failing host, and at first were called one.
The host is still closed then, since that bounds the pauses. But it is named as `FAILING` only on evidence that parts the two: it lost a guest after its commit, or a guest that
failed there landed elsewhere. Until then the blocked VMs say that the fault may be either's, and each trial takes six new guests instead of one. The price is that an only
destination which is truly broken raises the alert for blocked VMs, and not the one for failing hosts.

A host that breaks with under six guests left is not named, and they are blocked with its words.

**Consoles.** Falling back to 127.0.0.1 would move every guest, and lose its console in silence. The same subnet alone fails where each hall has its own. So it is the same subnet, or else the
interface of the same name, or else a refusal that `survey` reports.

**Smaller causes.** QEMU 10 derives `ht` from the topology, and the comparison dropped the topology but kept `ht`. `virDomainGetInfo` counts all that a virtio-mem device could plug in.
A permission error was taken for a local path. A local disk drew advice for `libvirt-allowed`, since destinations were asked about a guest that its own host would not send.

**A trap.** libvirt holds back the live definition of an arriving domain for 30 s. My first count of virtio-mem asked for it in every listing, and so made a receiving host silent.

**Tests.** `LibvirtFitIT`, `ImmovableGuestsTest`, `PlacesTest`, `RefusingHostsTest`, `MisfitsTest`, `FitCheckTest`.

**The way back.** A `move --back` now calls for a check too, of the guests that are asked back against the hall that is being emptied. A `return` swaps the halls, so its check is an evacuation's.
Neither waits for the answers, which would delay every start by the slowest host. On libvirt 11.3 each of two guests made one or two attempts that were refused before any copy. Then one went to the host that had its bridge, and the other was blocked with the reason.

## The rule as it stands

A few failures on a destination may be the guests' fault, so it is then offered only other guests, for 10 s. It is avoided
if six guests in a row fail to start or load there, or if it keeps
losing guests after their commit. Fewer are enough if it has taken none, unless they also fail on a host that has.
A guest that it refuses for what that guest needs does not count.

It is shown as `FAILING`, and `WavesDestinationsFail` fires, once it has lost a guest or one that failed there has moved
elsewhere. VMs with nowhere else to go are blocked, with the hypervisor's words. The host is tried again on the same timer.
`waves cordon --undo HOST`, a restart of its agent, or a move that succeeds clears it.
