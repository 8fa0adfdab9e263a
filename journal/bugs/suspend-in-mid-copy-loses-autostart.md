# A guest that was suspended during its copy lost its autostart

**Found by** a model-run test of the libvirt driver. The attempt failed, and autostart stayed off.

**Cause.** Tidying was part of cancelling or of resuming, and this case did neither.

**Fix.** Autostart is on during the copy. All tidying, QEMU's migration settings included, is in the settling step, which
every outcome reaches. The guest stays suspended, since the attempt did not stop it.

**Test.** `LibvirtDriverIT.aGuestThatItsOwnerSuspendsInTheCopyStaysSoAndKeepsItsAutostart`.

**Cost.** None.
