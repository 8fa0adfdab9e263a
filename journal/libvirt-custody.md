# One host at a time under libvirt

libvirt starts and resumes guests by itself: at a boot, and when a daemon finds a job that was cut short. The rule is that at most one
host would do so at any moment, and that no edit or autostart setting is lost. The options below were weighed against libvirt's source,
in versions older than 11.3, and only the chosen ones were built.

## The source's job

| option | why not |
| --- | --- |
| keep the job until Confirm, as before | A closed connection saves it as cancelled, and the next daemon resumes the guest. |
| watch the source, and pause it again | That only shortens the second run. |
| stop the guest so that libvirt does not take the pause for its own | Any stop during the job is a migration's. |
| send by monitor commands, with no job | It loses libvirt's hand-over of locks and labels. |
| end the job and begin an empty one, to keep others out | That one is saved as cancelled too, if only for a moment. |
| **end the job with a cancelled, offline Confirm** | |

With no job, calls that waited for it go ahead. So the source checks that the guest is still stopped and unchanged before it sends
Perform's cookie. Dropping a copy takes a job for a few milliseconds, but [only where a file lock stands behind it](bugs/old-copy-is-dropped-with-no-lock.md).

## Autostart

libvirt changes it only outside a job, so it goes off either before the copy or within the pause.

| off from | a reboot in mid-copy | `autostart --disable` in mid-copy | pause |
| --- | --- | --- | --- |
| the copy's start | the guest waits for its agent and a leader | succeeds, changes nothing, and is undone | as before |
| **the stop** | as with no move | waits for the job, and then travels or fails | two synced writes longer |

The first write records what is owed. The second makes the removal of the link durable, on a journalling file system; no real power cut
was tried. A guest without autostart needs neither.

`bench/qemu run OUT --only twins --hypervisor libvirt`, whose guests all have autostart, gave a median pause of 57 ms (52 to 84) at 011d61e,
and 48 ms (37 to 56) at d6cb82d. Each is eight moves of one run that was cut short, on four cores of a machine at a load average of about 30, and the
first lab was still up during the second. The figure includes every other change between those commits. A slow system disk now lengthens the pause.

## The definition

It was stored after the resume, where a refusal can no longer be answered. Now it is stored before Prepare, and again in the pause only if it
was edited. A trial under another name was the alternative: it proves less, and leaves the real write after the commit.

## Whose copy it is

A UUID outlives a reboot, and a restarted daemon reuses ids. A process id would need a search of `/proc`, and is unknown until Prepare has
answered. A mark in the live domain's metadata exists from its first moment, outlives the daemon, and ends with the QEMU.

## Wrong guesses

- A cancelled Finish was expected to clear any unfinished copy. It [ends the daemon](bugs/daemon-death-in-prepare-silences-host.md) for one that has no process.
- libvirt was thought to put QEMU's migration parameters back after an abort. It [could not](bugs/abort-leaves-settings-that-freeze-guest.md).

## Each moment of a move

| when | what |
| --- | --- |
| `survey` | libvirt dry-runs each guest's migration, and every destination is asked about all that the guest needs. |
| before the copy | The destination checks all that again, and stores the definition, without autostart. It refuses the attempt if it has another domain of that name, or would autostart this one, or has a saved image of it. |
| during the copy | libvirt holds back most changes to the guest, autostart among them, and fails them after 30 s. One that still waits at the stop lengthens the pause. `virsh edit` works, and the edit travels. A guest that sleeps, or shuts down to reboot, ends its copy. Near the end of a copy, that reboot gives it a new QEMU, with the same live definition. A panic ends the copy too, and `on_crash` is carried out. A guest that you suspend stays so, even if its agent or daemon then dies. |
| at the stop | The source turns off autostart, and `autostart --once`. |
| after a landing | The definition, both kinds of autostart and the checkpoints are at the destination alone. An edit at the source after `READY` follows it. If the destination does not take that within 5 s, it stays at the source, without autostart, and the agent logs that. |
| after an abort | The source has them, and the destination's definition is removed, unless it was there before. |
| a host boots, or the moving copy is destroyed or crashes, while autostart is off | Nothing starts the guest, since it may have been booted elsewhere. It is `GONE`, and `waves why VM` names the host that has its definition. Check that no host runs it, then `virsh start` it there. If you boot it elsewhere, undefine it on that host. |
| you start such a guest | Its agent turns autostart on again once every other host is seen not to run it, or is declared off. |
| the destination's agent or daemon dies before the resume | libvirt kills that copy, even after the commit. The source resumes the guest with no operator step: at once if the agent lives, or else when both are back. |
| the destination's daemon hangs | The copy is not confirmed, or within 3 s of the commit is given back, and the source resumes the guest. One that hangs in the resume itself keeps the guest stopped until it wakes or is killed. |
| the source's daemon dies while the guest is stopped | The guest waits for it, unless the move commits. |
