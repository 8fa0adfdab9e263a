# A watch exited with 0 for a night that was given up

**Found by** a model-run test of the command line and the API. After `cancel --all` past the deadline, it printed "Done:
1 of 1" and exited with 0. With no VM moved it never ended.

**Cause.** Cancelled VMs left every count that the watch and the deadline went by.

**Fix.** Status counts the evacuation's cancelled VMs as `given_up`. A watch ends on them with 3, and a cancel after the
deadline leaves the night late. `status VM --watch` exits with 3 unless the VM is where it was asked to be, and a watch
whose output fails exits with 1.

**Test.** `OperatorIT.aWatchedNightThatIsGivenUpEndsInFailureAndPrintsAValueALine`.
`TrueStatusTest.aMissedDeadlineStaysMissedWhenTheNightIsGivenUp`.

**Cost.** A script that cancels one VM of a night now gets 3. To leave a VM behind on purpose, exclude it.
