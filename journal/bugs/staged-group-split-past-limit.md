# A staged group stays split past its limit, though none of its nodes failed

**Partly fixed. Found by** a model-run check of a recorded night. With no majority, or with `budget LINK 0` on the only
link, it stayed split until the trouble ended.

**Cause.** It commits VM by VM, and can neither finish nor turn back without a leader and room. Nothing judged a budget
or a limit against it, and its first turn did not ask whether the way back was open.

**Fix.**

- The leader refuses a `budget` or `limits` that would leave neither way in time, by the writes that it has measured.
  The log itself refuses to take the last budget away, which covers two commands that were judged side by side.
- The log refuses files that lower the budgets, a stream's, rack's or member's host's rate, a member's limits or
  `max_split_s`. It has no measurements, so it refuses any lowering. Only [some](files-strand-split-group.md) of this holds
  once the limit has passed.
- A group that could no longer cross in time is parked before its first commit, and after 20 s is judged afresh.
- It turns only into an open way. When too late for both, it takes the much shorter one.
- A pause was never the cause: a split group finishes, or turns back, through one. Tests now show both.

**Placement rules on the way back.** A member returns to the host that it left whatever the rules say. No move can put a
rival there, as the host keeps its place, and files that would bar it are now refused. So a rule gives way only if it
was broken before the split, or by a guest booted since. To obey it then would break the promise on groups to keep a
state that no move made.

**Why the rest cannot be fixed.** A split ends only by one more switchover, which needs a commit and a guest's memory
carried across. With no majority nothing commits, and a switchover without a commit could run a guest twice. With no
room, bytes could only be taken from tenants. An outage can begin just after the first commit and last any time, so no
earlier choice avoids it, but for never splitting, which is the default. The same holds if chatter that no file or
sample showed takes all the room. Moves back keep to the room of the way out, as nothing measures theirs.

**The race with the first stop.** A budget that was tiny but not 0 escaped both checks if the first member had just been ordered to stop, or was stopped between the leader's
judgement and the log's. While a whole group is being staged, a `budget` or `limits` now shuts the gate for stops, is judged once no guest is switching, and opens the gate when it is
applied and the dispatcher has had its word. That can delay it by a switchover, and by 1 s at most. Judging at once behind the shut gate was not enough, since an order is out before any report shows it.

**Tests.** `StagedGroupsTest`, where `norOnOneThatIsLoweredJustAsItsFirstMemberStops` sweeps that race. `itIsWholeInTimeThoughTenantsLeaveNoRoom` and `itIsWholeInTimeThoughThereIsNoMajority` are expected to fail. What is left
is a stated [assumption](../../docs/promises.md#what-is-assumed). `SafeRacksTest` had a group turn towards silent hosts. It now silences them after
the turn.

**Cost.** For up to `max_split_s` the last link cannot be freed at once. `pause` still stops every other move.
