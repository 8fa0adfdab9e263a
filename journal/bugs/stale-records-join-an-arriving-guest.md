# A destination's stale snapshots and checkpoints joined an arriving guest

**Fixed. Found by** a model-run reading of the code, and then shown on real libvirt.

**How it showed.** The destination had an old definition of the guest, with a snapshot or a checkpoint that the source lacked. The guest arrived with that record, though its disk held no such snapshot or bitmap.

**Cause.** The destination looked for stale snapshots only if the guest brought some, and never for stale checkpoints.

**Fix.** It always compares both, and refuses the guest with the command that removes the record.

**Cost.** The survey does not foresee this refusal.

**Tests.** `LibvirtFitIT.aRecordThatOnlyTheDestinationHasKeepsTheGuestAway`.
