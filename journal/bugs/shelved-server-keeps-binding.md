# A server that was shelved in its move kept a port binding at the destination

**Found by** resetting an offered server's state on a real cloud, and shelving it.

**Cause.** Nova unbinds only the active binding, and the reconciler left the ports of a server with no host alone.

**Fix.** It deletes an inactive binding on the booking's destination.

**Test.** `NovaTest.aServerThatIsShelvedInItsMoveKeepsNothingAtTheDestination`.
