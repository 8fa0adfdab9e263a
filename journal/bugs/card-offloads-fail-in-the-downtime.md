# A network card's offload that the destination lacks showed only during the downtime

**Found by** a reading of QEMU. No host that lacks an offload was at hand, so the failure itself was not seen.

**Cause.** QEMU offers a virtio card the UDP offloads that its host's tap devices have. It checks the guest's choice against the destination's only when it loads the devices.

**Fix.** `CardOffload` is a need of a libvirt guest, and `TapOffload` asks the destination's kernel. [The journal](../kvm.md#what-is-compared-beforehand) has the options.

**Tests.** `CardOffloadTest` and `TapOffloadIT`.
