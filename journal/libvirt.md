# Driving libvirt

Most clouds' guests run under libvirt, which keeps QEMU's monitor and command line to itself. They could be moved only after a restart
with the agent's own monitors. libvirt's public migration call is no way in: it resumes the destination and kills the source in one
go, so there is no moment for a commit. Its Java binding has no other. So the driver (770d2a7) speaks the daemon's RPC protocol, and calls
the five phases that libvirt's own client does.

The job, the definition and autostart have since been [handled otherwise](libvirt-custody.md).

| our step | libvirt's |
| --- | --- |
| admission | Begin as a dry run at the source, then Prepare at the destination |
| pre-copy | Begin again, as a job, and Perform to a socket of the agent's. QEMU is held, throttled and read by the bare driver's code, through monitor commands |
| stop | Suspend |
| confirmation | QEMU's word on the return path, and Perform's cookie at the end of the stream |
| resume | Finish, leaving the guest paused; then Resume |
| settling | Confirm |

## What libvirt's source says

These were read in `qemu_migration.c` and `qemu_process.c`, in versions older than 11.3, and then tried on 11.3.

| in the source | so |
| --- | --- |
| A failed Perform resumes any guest that ran at Begin. | Nothing is confirmed before Perform returns. A stream that is closed after the stop is drained, so that the guest stays stopped until the agent says otherwise. |
| Prepare's QEMU dies with its client's connection, and a restarted daemon kills one that Finish has not completed. | See the next section. |
| Perform takes the destination's capabilities from Prepare's cookie, and uses them unchecked. | The cookie must really come back, and the stream is one-way. |
| Confirm needs only an open job, and stops QEMU as a migration does. | A source whose job was lost gets a new Begin and a Confirm. A plain destroy would restore the disks' owners and labels under the copy that runs. The effect on labels was not tried. |
| Finish with `PERSIST_DEST` writes the definition before it resumes, and kills the guest if that fails. | The definition travels in the stream, and is stored after the resume. The move does not settle until it is. |

## A copy that libvirt drops after the commit

The earlier rule calls a committed copy that a new agent cannot find in doubt, since its predecessor may have run it. Under libvirt
any restart of the agent or the daemon in that window would then leave a guest stopped until an operator came.

| option | a restart needs an operator | a lone pause, median of 12 |
| --- | --- | ---: |
| the earlier rule | from the commit to the resume | |
| a process apart that holds Prepare's connection | if the daemon restarts | not built |
| a mark that is removed before a Finish that resumes | if it comes within Finish | 37 ms |
| **a mark that is removed between a paused Finish and Resume** | never | 47 ms |

While the mark stands the copy has not run, so the agent reports it lost and the source resumes. Once the mark is gone, the copy is an
ordinary paused domain, which outlives both. Only QEMU's own death can then leave a guest in doubt. `model/switchover.pml` checks that
with `LIBVIRT`, and finds the fault in the first and third options, in a mark that outlasts the resume, and in a confirmation that does not
wait for Perform. The difference is presumably the end of Finish and one more call; it was not traced. The third option was measured by leaving out
Finish's flag, on 24b2cfa.

`HypervisorContract` required a received copy to outlive its agent. It now lets a driver prove that the copy never ran instead.

## The handshake

The destination needs the domain's XML, and the source needs the answer. Two ways were weighed and not built:

| way | why not |
| --- | --- |
| the XML at the head of the stream, and a made-up answer | QEMU would start on a lease that idles, and a throttled copy may not stand still for 3.5 s. The cookie is libvirt's private format. |
| in reports and orders | They repeat their whole content several times a second, and the decisions have no use for it. |

So each side sends a letter that any scheduler passes on, and asks for the other's until it comes.

The first Begin opens no job, so an attempt that never copies leaves nothing to undo. The second must give the same XML, or the attempt fails.

## Shutting out an earlier agent

QEMU can be told to throw a client off, and libvirt only through its administrators' socket. A token alone would let a frozen agent send one
stale command when it woke. So an agent holds a file lock for as long as it has a connection, and its successor kills it if it does not let go.

## Runs

All on three cores of a 32-core machine at a load average of 20 to 45, with libvirt 11.3 and QEMU 10.0.2 under emulation.

`bench/qemu run OUT --only twins --hypervisor libvirt` gave a lone pause of 42 ms at the median at 770d2a7, and 47 ms (35 to 55) at 24b2cfa.
Bare QEMU then took 19 ms (14 to 34). The aim was 50.

The example, with a Linux guest and with a leader, an agent and a daemon killed, held every promise at 24b2cfa, alone and with the drawn faults
of seeds 1 and 2. Its median pauses were 130 to 165 ms and its longest 256, with up to seven copies on those three cores.

`bench/lab-faults aimed OUT --hypervisor libvirt`, at dd76b10, held every promise and never needed `resolve`. A cell is that guest's pause in
milliseconds, and where it then ran.

| fault, for 3 s | `stopped` | `received` | `resume` |
| --- | ---: | ---: | ---: |
| `kill` `leader` | 514 moved | 516 moved | 129 moved |
| `kill` `busy-source` | 4665 stayed | 4646 stayed | 91 moved |
| `pause` `busy-source` | 3054 stayed | 3044 stayed | 66 moved |
| `cut` `busy-source` | 217 stayed | 3035 stayed | 85 moved |
| `kill` `busy-destination` | 212 stayed | 217 stayed | 4896 moved |
| `pause` `busy-destination` | 227 stayed | 221 stayed | 3059 moved |
| `cut` `busy-destination` | 219 stayed | 217 stayed | 52 moved |
| `kill-hypervisor` `busy-destination` | 87 stayed | 280 stayed | 554 stayed |
| `kill-libvirt` `busy-source` | 111 moved | 100 moved | 97 moved |
| `kill-libvirt` `busy-destination` | 107 stayed | 111 stayed | 4394 stayed |

The source's daemon is killed there with its replies already on their way, so those moves go on. `LibvirtDriverIT` kills it in mid-copy.

## Wrong guesses

- A daemon was expected to take a missing URI for its default, as the library does. It needs an empty one.
- Once streams were compressed, the examples' busy guest crossed with no throttle, since the lab's firmware compresses to almost nothing. It now forbids compression.
