# A guest that had once moved while transient lost its later definition

**Found by** a model-run test of plain use. The owner made the guest persistent with `virsh edit`, and its next move, or an agent's restart, undefined it.

**Cause.** libvirt keeps an undefined definition for as long as the QEMU runs, so the stand-in's label was in what the owner saved. Any such label led to an undefine.

**Fix.** The label is taken off first. And only an attempt that still has its note undefines a stand-in, so the labels that earlier releases left do no harm.

**Tests.** `LibvirtDriverIT.evenATransientGuestIsDefinedWhileItArrives`, and the test after it.

**Cost.** A transient guest whose destination reboots as it lands stays defined there, without autostart.
