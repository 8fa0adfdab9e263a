# A host that files added opened a safe rack

Found by a model-run reading of the known limits. While a VM was asked back, a rack of cordoned hosts was safe. Later
files added a host to it, and the VM went there. The promise and the audit excused this.

**Cause.** A new host came uncordoned, and the old request could use it.

**Fix.** `AddedHosts` cordons such a host, and the reply says so. The promise and the audit have lost the excuse.

**Test.** `TurningBackTest.aHostThatFilesAddToASafeRackTakesNoVmThatWasAskedBackBefore`.
`SafeRacksCheckTest.laterFilesExcuseNoGuestEvenOnAHostThatTheyAdded`.

**Cost.** One `cordon --undo`, where the host was meant for that VM. It is a rule of log format 3.
