# A member that was found in a third hall blocked its group

**Found by** a model-run test of the core. The files were stale, and a due member really ran in a third hall. It was
admitted over no link, and its group was blocked for not converging.

**Cause.** A command passes over a VM in neither hall, but one that turned up there later stayed due.

**Fix.** Its request rests while it is there, and stands again if it comes back. The first try cleared the request, and
`ObedienceTest` rightly failed it: only a command changes what was asked.

A move back that rests there keeps the hall reserved, as that of a guest that is gone does. `racks` names the VM, and
`cancel` frees the hall.

**Test.** `TurningUpTest.aMemberThatIsFoundInAThirdHallIsLeftThereUntilItComesBack`.

**Cost.** A field in format 3.
