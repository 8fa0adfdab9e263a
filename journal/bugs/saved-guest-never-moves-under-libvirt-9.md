# Under libvirt 9.0 with QEMU 10 a saved guest never moved

**Fixed. Found by** a model-run test on Debian 12's own libvirt.

**How it showed.** Each attempt ended with "-no-acpi: invalid option", and the sound destination was blamed.

**Cause.** The empty stand-in that the destination saves had no `<acpi/>`. libvirt 9.0 gives such a domain an option that QEMU 10 has dropped.
The empty guest by which a destination tells a guest's trouble from its own had the same fault.

**Fix.** Both have ACPI if the real guest has (`Platform.keepAcpi`). A stand-in that fails now counts against the guest, and not against the host. This costs nothing.

**Test.** `OlderLibvirtTest`. CI has only libvirt 11, so the move itself was run by hand on 9.0.
