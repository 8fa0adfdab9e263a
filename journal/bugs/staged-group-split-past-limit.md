# A staged group stays split past its limit, though none of its nodes failed

**Open. Found by** a model-run check of a recorded night. With no majority, or with `budget LINK 0` on the only link, it
stayed split until the trouble ended.

**Cause.** It commits VM by VM, and can neither finish nor turn back without a leader and room.

**Left to do.** The outage has no fix short of never staging, and that has yet to be argued in full. The case
`CASE=budget` has not been run since commands began to be checked against split groups.

**Test.** Its script in `checks/known`, expected to fail.
