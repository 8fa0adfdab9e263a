# After a restore, guests were sent to the host on which the program worked

Found by a model-run test of the operator's tools. The backup had a rolling drain's first host out, and the program had come to the second.

**Cause.** That run was only in the lost part of the log, and the drain went on at once.

**Fix.** A new era pauses each drain that has a program and hosts that wait.

That left other drains, and the night, free to fill such a host. So each of those hosts is also given a presumed run once it is found empty, which closes it as any run does, until the drain is resumed or `--program-ended` names it.
To close every waiting host would have stopped a night into a hall that is being patched, and no program is started on a host that holds a guest.

**Tests.** `RankedRequestsTest.aNewEraPausesADrainWhoseProgramMayHaveComeToALaterHost`, and the one after it.

**Cost.** A reboot of most schedulers cannot be told from a restore, so it needs a `drain --resume` too, and its empty waiting hosts take no guests until then. A drain that was asked for after the backup is lost whole, as any command is.
