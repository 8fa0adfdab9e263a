# An orderly reboot of a destination booted a second copy

**Found by** a model-run test with libvirt's `libvirt-guests` service and `ON_BOOT=start`.

**Cause.** That service lists the active, persistent domains at shutdown, and starts them at boot whatever their autostart. An arriving copy is one, and so is a source's stopped copy.

**Fix.** A drop-in for that service takes every domain with a move's label off its list. An upgraded host may lack the drop-in, so an agent that is told to end also
drops the definitions of its unconfirmed copies, which end with it anyway. That covers all but the switchover.

| weighed | why not |
| --- | --- |
| define the guest only in the pause | It lengthens every pause, and libvirt deletes the shared TPM state of a transient domain whose arrival fails. |
| make the definition unable to start | The operator could not boot a guest that is in doubt. |
| stop the agent before that service | A large copy takes seconds to end, and a source's copy stays. |

**Tests.** `LibvirtDriverIT.anAgentThatIsToldToEndLeavesNoDefinitionOfAnUnfinishedCopy`, and the test after it. The drop-in's command was run, but not under systemd.

**Cost.** An agent with arrivals takes up to 2 s longer to end. A guest whose source is rebooted in its copy is not started by that service.
