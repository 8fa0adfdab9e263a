# A guest that suspended itself during its copy was lost

**Found by** a model-run test of the QEMU driver. The `cont` that the manual prescribed aborted QEMU.

**Cause.** `switchover-ack` holds only a running guest, and the return path was ended at the start. So QEMU finished by
itself, and it has no transition from `postmigrate` to `suspended`.

**Fix.** `SourceSocket` ends the return path, and gives the last byte, only after the agent's own `stop` of a running
guest. Any other finish fails, even with the agent frozen, and QEMU restores the guest's state. A `SUSPEND` or `STOP`
event ends the copy at once.

**Test.** `QemuHazardsIT.aGuestThatSuspendsItselfInItsCopyCanBeWoken` and
`aGuestThatItsOwnerPausesInItsCopyIsLeftPaused`.

**Cost.** Two commands before the stop, outside the pause.
