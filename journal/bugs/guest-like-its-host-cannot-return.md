# A guest that sees its host's CPU could not return from a newer hall, and nothing warned of it

**Found by** a model-run test, with the mode `maximum` standing in for `host-passthrough`. The guest gained avx2 as it landed, and its old host then refused it.

**Cause.** A survey asked only about the way out. The refusal is sound, since the guest may have begun to use the new features.

**Fix.** Each need says which way it concerns. `NoNewerCpu` asks destinations what they have more than the guest's host, and an objection to it is listed as `ONE WAY` and bars nothing.
Every need that applies to the way back is also put to the guest's own host, which finds firmware that was upgraded since the boot, or a path that only the destinations allow.

| weighed | why not |
| --- | --- |
| freeze the guest's CPU as a custom model in the move | libvirt refuses a destination's definition whose CPU mode differs. |
| refuse the move, or exit with 1 | An old hall is often emptied for good, and the operator could not clear the finding without restarting the guest. |

The first version gave libvirt's baseline call the whole domain capabilities, as `virsh` accepts them. The daemon wants a `cpu` element, and its refusal read as "no model", so nothing was ever reported.

**Tests.** `LibvirtFitIT.aGuestLikeItsHostWouldGainTheFeaturesOfANewerOne` and `FitCheckTest.aGuestThatCouldNotComeBackIsNamedAndStillGoes`. Neither ran under KVM.

**Limits.** It compares with the guest's own host, though a newer host of the same hall might take it back.
