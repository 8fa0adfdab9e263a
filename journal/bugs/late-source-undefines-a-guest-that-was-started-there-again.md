# A source that was out of touch undefined a guest that had been started there again

**Found by** a model-run test under system libvirt, of the first fix of [its twin at a destination](late-abort-undefines-a-guest-that-was-moved-cold.md).

**Cause.** That fix noted somebody's start only for a definition that an arrival had brought.

**Fix.** At a source such a start counts as an edit, so the definition and its NVRAM stay unless the guest still runs at its destination.

**Test.** `LibvirtDriverIT.aLateSourceKeepsTheDefinitionAndVariablesOfAGuestThatWasStartedThere`.

**Cost.** That source waits 5 s for its destination to take the definition, before it settles.
