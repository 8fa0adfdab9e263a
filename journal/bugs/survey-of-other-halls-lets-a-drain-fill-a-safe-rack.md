# A survey whose target was the emptied hall let an earlier drain fill a safe rack

**Found by** a model-run test of the operator's tools. A drain into hall a was open when that hall was evacuated. The operator then only surveyed files for a later night into it, and the drain moved a guest into a rack that had been called safe.

**Cause.** Any files opened the hosts of their target halls, so that [a closed store would not block that night's disks](open-drain-puts-a-disk-in-a-safe-rack.md). The random test of safe racks excused just that.

**Fix.** Files open no host. The `evacuate`, `return` or `move` that asks for guests in a target hall does. A closed store there bars only a drain's disks, so the night's plan and preparation are as they were.

**Tests.** `DrainReachTest.filesWhoseTargetIsTheEmptiedHallOpenItOnlyToTheirOwnNight`. `RandomRequestsTest` no longer excuses files, and failed on seed 49 without the fix.
`aHostThatFilesLackedWhenTheHallsTurned…` replaces a test that asked files to open such a host. It asks that the host take the night's guests, and its store their disks.

**Cost.** A host that the files lacked when its hall was asked for stays closed to the drains that were open, until a new drain or `cordon --undo`.

**Later.** An `evacuate`, `move` or `prepare` into such a hall still opened its racks, which was more than the promise allows. Now [only a swap of the halls does](../one-request.md#closed-hosts),
and the first test above is `filesWhoseTargetIsTheEmptiedHallOpenItToNoDiskAndNoGuest`.
