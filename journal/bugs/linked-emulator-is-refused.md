# A guest whose emulator was a link to the system's QEMU was refused

**Found by** a model-run test with OpenNebula's `/usr/bin/qemu-kvm-one`.

**Seen.** It was "not on shared storage".

**Cause.** Emulators were known by their names alone, in definitions and in the process table.

**Fix.** A link among the system's programs counts as what it leads to, in both.

**Test.** `QemuProcessTest`.
