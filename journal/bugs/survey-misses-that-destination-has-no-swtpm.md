# `survey` passed a guest with a TPM that no destination could start

**Found by** a model-run test of ordinary guests under system libvirt.

**Seen.** It said that the hall fits, and in the night the guest failed three times.

**Cause.** A TPM was not among a guest's needs.

**Fix.** Its version is one, and a destination answers from libvirt's domain capabilities.

**Test.** `LibvirtFitIT.aSurveyAsksForTheEmulatorOfATpm` and `whatADefinitionNamesMustBeThere`.
