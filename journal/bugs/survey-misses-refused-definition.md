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

## What is asked now

| case | how |
| --- | --- |
| a namesake, the guest's UUID under another name, a saved image, autostart, another domain's NVRAM, two hosts of one UUID | [claims](survey-misses-fixed-console-ports.md) |
| pinned CPUs and huge pages that the files lack | The leader fills in each amount that the files leave out from the listings (`Exclusives`). It is not logged, so only the plan and the destination go by it. |
| a path at which Nova would not look | `SameDiskFolder`, for the disks that would be copied |
| TSC frequency, Hyper-V enlightenments, address width | `KvmFeature`, from libvirt's schemas and its check of the TSC. Only made-up capabilities were tried, since no host here has KVM. |
| bare QEMU | huge pages, disk folders and the names of local disks |

## What is still open

- **A start that fails,** which `SeedsFollowThePlanTest.aHallDoesNotFitIfItsOnlyDestinationWillNotStartAGuest` shows. Under bare QEMU the start program chooses the binary, the devices and the paths,
  so a source's paths and ports prove nothing about a destination's. Only running that program would tell. It takes the guest's memory and may plug ports or attach volumes, and a survey promises to change nothing. This was weighed, and not built.
- **A network card's offloads,** other than [the UDP offloads of a tap device](card-offloads-fail-in-the-downtime.md). The failed load is reported with QEMU's cause.
- **Re-enlightenment with no set TSC frequency** fails the load only if the guest has turned it on, which the definition does not show.
- **A fixed console port in libvirt's automatic range** can be taken by a guest that arrives first. One that is taken at the survey is found.
