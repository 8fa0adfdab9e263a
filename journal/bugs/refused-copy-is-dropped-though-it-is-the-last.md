# A destination dropped a copy that it could not resume, though that was the last

**Found by** a model-run test under system libvirt, as part of [another bug](dying-copy-locks-the-other-out-of-its-disk.md).

**How it showed.** The source died just after the commit, and the destination's hypervisor refused the resume. The destination destroyed its copy, and the guest was lost.

**Cause.** It took for granted that the source still had a copy. So did a destination whose hypervisor did not answer: it gave its word never to resume, and the revert then ended its copy.

**Fix.** Such a destination only offers the guest back, and keeps trying to run it. The leader passes the offer to the source, which looks at its copy anew. Only if that is there
does the destination drop its own and report it lost. The log is not changed, and the destination alone still decides between running the guest and giving it up.

| option | why not |
| --- | --- |
| revert, and keep the copy until the source runs | A refused copy may hold the disks' locks. And after a revert nobody could prove that a silent source never ran. |
| go by the source's latest report | Its look can be half a second old, and its QEMU's death is one cause of a refusal. A source of an earlier release is still judged so. |

A destination whose libvirt daemon has died gives the guest back unasked, since the next daemon kills an unfinished copy. A source that dies after its look loses the guest, as it would a moment after the resume.

**Test.** `DoubtTest.aRefusedCopyIsKeptIfItsSourceHasJustDied`, `HostAgentTest.aHypervisorThatAnswersLateRunsAGuestThatNoSourceHasTakenBack`. Three tests of `HostAgentTest` now give the source's word before they expect the loss.

Under system libvirt, with the image closed to QEMU: a guest whose source was killed waited 7 s at its destination, and ran once the image was opened. One whose source lived went back.

**Cost.** The pause of a guest that goes back is longer by two round trips to the leader and one look. Reports and grants have two more fields each, so the schedulers are upgraded first, as before.
