# A member's reboot lifted its group's window in a drain within the hall

Found by a model-run test of the core. Its mate switched over three hours early.

**Cause.** Only running members gave their windows to a mate that moves alone. [The earlier fix](reboot-lifts-groups-window.md) covered only moves between halls.

**Fix.** Members that are awaited or unknown do too.

**Test.** `DrainReachTest.aMemberThatMayBeRebootingKeepsItsMateToItsWindow`.

**Cost.** The window of a member that was never seen holds until `resolve --gone`.
