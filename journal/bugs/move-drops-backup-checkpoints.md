# A move dropped the guest's backup checkpoints

**Found by** a model-run test of the connectors. The next incremental backup failed at the destination.

**Cause.** libvirt keeps checkpoints on the host and migrates none, and the driver removed them with the source's definition.

**Fix.** They travel with the definition, and are redefined before the copy. If they differ at the stop, the attempt fails
and the next one carries them.

**Test.** `LibvirtDriverIT.checkpointsTravel`.

**Cost.** One more call in the pause, and one for each checkpoint. A checkpoint arrives without its copy of the domain's
XML, which backups do not use.
