# A replaced scheduler ran on after a reboot

**Found by** a model-run test of the log. Without its mark it forced an election, and said for ever that it was catching
up.

**Cause.** It learned of its removal only by standing, which an unproved disk may not do.

**Fix.** One whose own log lists it stops when a sound majority does not, before it refuses any term. On an empty disk
it cannot be told from a new member, and says that it is not one yet.

**Test.** `RecoveryIT.aReplacedReplicaWhoseMachineBootsAgainStopsAndCausesNoElection`.

**Cost.** None.
