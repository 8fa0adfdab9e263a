# A source's agent started a second copy of a guest that the log had elsewhere

Found by a model-run test of the libvirt driver.

A source lost power in a switchover, with autostart held off. The operator declared it off and booted the guest on
another host. When the source's agent came back, it started the guest and turned autostart on.

The agent took an attempt's outcome for the guest's place. "Aborted" says only that this attempt did not move it. That
is enough while the attempt's own copy is still there, and says nothing once it is gone. An arrival that was settled
after a reboot had the same flaw: it went by the welcome, which cannot know of a guest booted while the host was silent.

Settling now restores autostart only for the attempt's own live copy. Otherwise the definition is labelled `WITHHELD`,
and the agent asks the leader whether the guest belongs here (`Belonging`). It does if the log has it on this host, no
move of it is open, and no other host holds it. An answer counts for a second. Autostart returns when the guest runs here
and belongs here. At first the agent also started the guest on that word, which [was unsound](blind-host-counts-as-empty.md).

Checking the welcome's list of guests was the smaller fix, and was not built: it is as old as the agent, and does not
cover [the runbook's case](runbook-reboot-leaves-autostart-at-source.md).

Tests: `AutostartRightTest`, `WithheldAutostartsTest`, and `LibvirtDriverIT`'s
`aSourceThatRebootsInASwitchoverLeavesTheStartToItsOperator` and `hostsThatRebootAfterTheLandingStillSettle`.

Cost: a new message, `Belongs`, and none in the log.
