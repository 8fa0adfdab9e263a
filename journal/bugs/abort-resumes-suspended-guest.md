# An aborted copy resumed a guest that its administrator had suspended

**Found by** a model-run test of the connectors, with `virsh suspend` and then `waves cancel`.

**Cause.** libvirt meets a failed Perform by resuming any guest that ran at Begin. The driver avoided that only after its
own stop.

**Fix.** Each poll, the stop and the close look at the guest first. If somebody has suspended it, the attempt fails and the
final copy is drained, so that Perform succeeds with nothing confirmed. libvirt still resumes it if the source's agent or
daemon dies before that is done.

**Test.** `LibvirtDriverIT.aGuestThatItsOwnerSuspendsInTheCopyStaysSoAndKeepsItsAutostart`, and
`aGuestThatIsSuspendedWhileItsStreamStandsStillStaysSo`.

**Cost.** One call for each poll.
