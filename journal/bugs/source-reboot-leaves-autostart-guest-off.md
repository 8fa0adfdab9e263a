# A source that rebooted in mid-copy never started its guest again

**Found by** a model-run test of the libvirt driver. Status called the guest gone.

**Cause.** Autostart was off for the whole copy, and nothing made up for the start that this suppressed.

**Fix.** It is off only from the stop. If the host boots then, the guest stays off, and
[status says how to start it](power-cut-strands-autostart-guest.md).

**Test.** `LibvirtDriverIT.aSourceThatRebootsInASwitchoverLeavesTheStartToItsOperator`.

**Cost.** See [the design](../libvirt-custody.md) for the pause.
