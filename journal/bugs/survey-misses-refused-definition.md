# `survey` did not foresee a definition that a destination would refuse

**Found by** a reading of the libvirt driver. A guest whose definition reaches into its host passed `survey`, and its first attempt
then failed before any copy.

**Cause.** The verdict rests on each destination's mounts and its own list of what is allowed, and a survey asked only about CPUs.

**Fix.** The source walks the live and the stored definition with the destination's own check, and collects each path or part that
does not pass on every host. Those go to every destination with the guest's CPU. A file in a shared folder stands for that folder, so
guests of one kind still make one question. Sending whole definitions would have cost one for each guest and destination.

**Test.** `LibvirtFitIT.aFileThatIsNotAllowedOrNotThereIsForeseen`.

**Cost.** The question's text has changed, so a survey has no word from a host of another release. A guest with a block device of its own is a question of its own.
A storage pool is taken to be of the same kind at both ends. A namesake or a saved image at the destination still shows only at the attempt.

**What was not checked is named.** A plan's `unchecked` lists the hosts that were asked nothing, pinned CPUs and huge pages if the files state none, and what only an
attempt can find. `plan`, `survey`, `evacuate` and the plan's page show it (`TrueFitTest.aPlanNamesWhatItCouldNotCheck`). It does not keep a hall from
fitting, or none would ever fit from files or under bare QEMU.
