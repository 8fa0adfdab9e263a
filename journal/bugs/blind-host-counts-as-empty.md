# An agent started a second copy while the host that ran the guest could not list it

**Found by** a model-run test of [the late agent's fix](late-agent-starts-guest-that-runs-elsewhere.md). A source lost power in a
switchover, and the operator booted the guest on another host. The source came back while that host's libvirtd was restarting, and its
agent started the guest.

**Cause.** `Belonging` took a host with no listing, or an unanswered one, to hold nothing. A leader also answered without showing that it
still led.

**Fix.** No agent starts a guest any more. A start on the leader's word can never be made certain, since a person may boot the guest
elsewhere between the answer and the start. The other design is in 4c99291. It kept the start, and waited only for hosts last seen
to hold the guest, so a copy that the present leader had never seen was still started again.
Listings name the withheld definitions, and status says where to start such a guest.

The leader's word now only gives autostart back to a guest that somebody has started. It waits for a log entry of that leader's term,
and until every other host has answered or is declared off.

**Tests.** `LibvirtDriverIT.aSourceThatRebootsInASwitchoverLeavesTheStartToItsOperator`, and `AutostartRightTest`'s
`aHostThatCannotListItsGuestsMayHoldItUntilItIsDeclaredOff` and `aLeaderAnswersOnlyOnceItHasShownThatItStillLeads`.

**Cost.** A guest whose host boots while its autostart is off [waits for an operator](power-cut-strands-autostart-guest.md). One silent
host keeps its autostart off after that start, and status says so. `Listing` has a new field, and the log's format is unchanged.
