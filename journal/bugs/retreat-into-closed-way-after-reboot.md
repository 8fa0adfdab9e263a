# A reboot of its last member took a split group's way back

**Found by** a model-run test of the fixes to the ledger. All of a staged group had crossed but one member, which could
not. That member was shut down, the racks were called safe, and it was booted again in place. The group was turned back,
no host would take its members, and status forecast an end in 25 s.

**Cause.** The split ended when the member was gone, and with it the reservation of the hosts that the others had left.
`SplitWays` did not ask whether the way was open.

**Fix.** A split that ends only since a member is gone is suspended until its `max_split_s` is up. Those hosts stay
reserved, and if the member runs again the split goes on, on its old clock. It ends sooner once every member runs in one
hall. The group turns only into a way that the log has kept.

**What no fix can do.** A member that stays down past that time has failed, and the racks are then called safe. If it is
booted in one, its mates follow it back only on `move --back`, since the racks may be losing power. Status shows it as
blocked. Commits and commands during a suspension were [a later bug](mate-crosses-during-reboot.md).

**Tests.** `RebootedMemberTest` and `TurningBackTest.aGroupKeepsItsWayBackThroughTheRebootOfAMember`.

**Cost.** If such a member is deleted, its mates' racks are safe up to `max_split_s` later.
It is a rule of log format 3, with a new field in snapshots.
