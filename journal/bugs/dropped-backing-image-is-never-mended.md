# A dropped backing image under a live overlay was never mended

**Found by** a model-run test that broke a libvirt guest's final copy while only its base image's storage was away.

**Seen.** The guest stayed stopped for good, with "refused qom-set: Block node is read-only".

**Cause.** libvirt's resume activates the overlay above the dropped image. Its device then has the right to write, and QEMU
refuses to put it on the inactive overlay that the repair opens.

**Fix.** On that refusal the repair makes the old overlay inactive, which flushes it and takes that right away, and tries
again. The new overlay reads its tables at the resume. If the flush fails, the device is refused again, so nothing is lost.

**Test.** `QemuHazardsIT.aDroppedImageUnderAnOverlayThatHasRunIsGivenBack`. A first form also wrote between the drop and the
repair, but QEMU fails such writes with "No medium found".

**Cost.** None.
