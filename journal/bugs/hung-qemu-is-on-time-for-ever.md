# One hung QEMU held up its host, and was never blocked

**Found by** a model-run test of the connectors. A restarted agent took charge of no guest until it answered. With no
restart, its VM waited for ever while status forecast the end in a second.

**Cause.** Attaching and listing failed as a whole. The leader also ignored a listing for as long as an aborted attempt
awaited that host.

**Fix.** All QEMUs are asked at once, and each is taken over at its first answer. One that gives none in 5 s is listed
as out of reach, which blocks its VM even while an aborted attempt waits.

Under libvirt, every listing of the host waited 30 s or more for such a QEMU. Now only the first call to it does: a guest
whose QEMU has owed libvirt an answer for 5 s is listed as out of reach without being asked.

**Test.** `LibvirtDriverIT.aHungQemuIsListedAsOutOfReachAndHoldsUpNoOther`,
`QemuOwnershipIT.aHungQemuHoldsUpNoOther`, and
`ImmovableGuestsTest.aGuestWhoseHypervisorHangsIsBlockedThoughItsAttemptIsNotClearedAway`.

**Cost.** With a hung QEMU, attaching takes 2 s and a listing 5 s.
