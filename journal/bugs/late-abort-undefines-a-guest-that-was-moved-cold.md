# A late abort undefined a guest that had been moved cold

**Found by** a model-run test under system libvirt. The schedulers went down in a copy, and the operator moved the guest cold to the same destination. It was shut off when they came back,
and then no host had a definition.

**Cause.** The saved definition bore the source's label. `Definitions.drop` went by the attempt's number, and not by which end had written it.

**Fix.** A host drops only a definition with its own end's label, and takes the other end's off.

The operator may instead start the guest from the definition that the attempt brought. The agent hears of that start, or finds the guest as it attaches, and relabels the definition as the host's own.

[A late source](late-source-undefines-a-guest-that-was-started-there-again.md) did the same.

**Open** if that guest starts and ends while the agent is down. libvirt's reason for a shut-off domain is the same after `virsh destroy` as after the end of an arrival whose agent died,
and a reboot clears it. To keep every such definition would leave one behind at each death of an agent, from which a second copy could be started.

**Tests.** `LibvirtDriverIT.aLateAbortLeavesADefinitionThatWasMovedCold` and the two after it. `aLateAbortLeavesADefinitionWhoseStartNoAgentSaw` is expected to fail.

**Cost.** Three short calls to libvirt after each start or resume of a guest.
