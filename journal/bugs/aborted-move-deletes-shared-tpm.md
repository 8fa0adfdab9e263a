# An aborted move deleted the guest's TPM state from shared storage

**Found by** a model-run test of the connectors, as a lead: after `waves cancel` the guest would run on with its stored TPM state gone.
It was not reproduced.

**Cause.** The arriving domain was transient, and libvirt deletes a transient domain's TPM state when it drops it.

**Fix.** The destination stores a definition before Prepare, a stand-in if the guest has none, and removes it with the flag
that keeps the TPM.

**Test.** `LibvirtDriverIT.evenATransientGuestIsDefinedWhileItArrives`. It has no TPM, since shared state needs a newer
swtpm than Debian 12 has.

**Cost.** None.
