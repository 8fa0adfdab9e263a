# A mate's commit during a member's reboot cost the group its way back

**Found by** a model-run test of [suspended splits](retreat-into-closed-way-after-reboot.md). The one member that had
crossed was stopped and started, and a mate crossed in between. Its rack was called safe, the split's clock began again,
and the group could not turn back.

**Cause.** Only the record that a member was gone suspended a split, and only its return resumed one. A commit began a
new split.

**Fix.** A split lists the members that went during it, and counts each where it last ran until `max_split_s` is up.
Whatever ends a split suspends it if it would go on with them, and whatever splits the group again resumes it. Such a
group is crossing for `exclude`, `cordon`, `budget 0` and new files. Files that change other hosts no longer
end a suspension, and those that put a host it left in another rack are refused.

A pause, a start time and the leave to stage still hold a suspended group, as they stop holding it when the member runs
again. The leader does not judge a lower budget above 0 during a suspension: it has no figures for a guest that is gone.

**Test.** `AwaitedMemberTest.itKeepsItsWayBackAndItsClockIfAMateCrossesMeanwhile`. One case of `TurningBackTest` had
asserted the lost way back, and now lets the limit pass first.

**Cost.** If the member was deleted, those commands and files wait up to `max_split_s`, and mates that cross meanwhile
are timed from the first split. A field in snapshots of format 3.
