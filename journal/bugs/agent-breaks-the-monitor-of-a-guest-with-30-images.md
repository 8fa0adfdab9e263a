# Starting an agent left libvirt unable to control a guest with a long backing chain

**Found by** a model-run test of belongings. `virsh suspend` and `virsh shutdown` failed from then on.

**Cause.** The answers to `query-block` and `query-blockstats` nest one level for each image. libvirt 11.3 parses only 32 levels, and gives a monitor up for good after one failure.

**Fix.** `DomainMonitor` reads the depth of the block graph first, which is flat, and refuses those commands above 22 images. The first fix stopped there, and passed the first case only because that guest had snapshots, for which the agent skips libvirt's Begin. A guest with the same chain and no records still broke, since Begin sends `query-block` itself. The same check now comes before Begin.

So libvirt itself cannot begin such a guest's migration. Nor could a destination run it: with no agent involved, `virsh start` of a guest with 30 images failed with the same words. The guest is listed with the remedy, and moves once its chain is shorter or it is shut off.

**Cost.** One more monitor command before each of those. A chain of 23 to 25 images, which would mostly have parsed, is refused too, since bitmaps and encryption add up to five levels. The limit holds under every libvirt, because the destination's may be newer.

**Test.** `LibvirtFitIT.aGuestWithAChainTooLongForLibvirtIsListedAndLeftInItsControl`.
