# A destination that reboots before the record leaves its guest shut off

**Found by** a model-run test of Nova. The server ended as `SHUTOFF`, despite `resume_guests_state_on_host_boot`.

**Cause.** At its start nova-compute boots only the servers whose records name its host.

**Fix.** When it records the arrival of an active server, the driver boots a domain that is off for no reason that libvirt knows.
A first version booted it on its source's pinned CPUs, as a model-run test showed, so the boot now has the destination's claim.

**Test.** `checks/nova destination-reboot`.

**Cost.** A guest that shuts itself down before the record is booted again if libvirt also restarts by then.
