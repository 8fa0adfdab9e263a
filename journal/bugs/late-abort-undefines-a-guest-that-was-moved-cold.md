# A late abort undefined a guest that had been moved cold

**Found by** a model-run test under system libvirt. The schedulers went down in a copy, and the operator moved the guest cold to the same destination. It was shut off when they came back,
and then no host had a definition.

**Cause.** The saved definition bore the source's label. `Definitions.drop` went by the attempt's number, and not by which end had written it.

**Fix.** A host drops only a definition with its own end's label, and takes the other end's off.

The operator may instead start the guest from the definition that the attempt brought. The agent hears of that start, or finds the guest as it attaches, and relabels the definition as the host's own.

[A late source](late-source-undefines-a-guest-that-was-started-there-again.md) did the same.

That guest may also start and end while the agent is down. libvirt's reason for a shut-off domain is the same after `virsh destroy` as after the end of an arrival whose agent died,
and a reboot clears it. To keep every such definition would leave one behind at each death of an agent, from which a second copy could be started.
So the agent still undefines it, but first saves it as a file, which `waves disks` lists as kept (`KeptDefinitions`). It skips that only if it has itself dropped the attempt's
copy, or has heard all of the domain's events since it prepared it. Renaming the domain was rejected: its UUID would refuse the guest's next arrival, and it could still be started.

**Tests.** `LibvirtDriverIT.aLateAbortLeavesADefinitionThatWasMovedCold` and the two after it. `aLateAbortKeepsADefinitionWhoseStartNoAgentSaw` has the gap.

**Cost.** Three short calls to libvirt after each start or resume of a guest.
