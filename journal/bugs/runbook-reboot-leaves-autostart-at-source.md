# The runbook's way out of a doubt left autostart on at the source

Found by a model-run test of the libvirt driver.

With a guest in doubt, the operator destroyed the source's copy, whose autostart was off, and booted the guest on a
third host. The source's agent then settled the reverted attempt and turned autostart on. Its next boot ran a second copy.

The cause and the fix are those of [the late agent's start](late-agent-starts-guest-that-runs-elsewhere.md). This case
adds one rule: a shut-off domain never gets its autostart back, even while the log has the guest on its host, since the
operator may be about to boot it anywhere. The label keeps the setting until somebody starts the guest there.

Test: `LibvirtDriverIT.aCopyThatWasEndedByHandGetsItsAutostartBackOnlyWhereItRunsAndBelongs`.

Cost: no boot starts such a guest, and status says so.
