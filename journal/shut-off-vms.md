# Shut-off VMs do not move yet

**The problem.** A hall that loses power loses the definitions and local disks of its shut-off VMs. They are named, and left behind.
Three designs were weighed by reading the code. None was built.

| design | what it reuses | what stands in its way |
| --- | --- | --- |
| The driver lists a shut-off domain as a guest with no memory | the whole attempt | A leftover definition would pass for a second copy, and a rebooting guest would never be gone. Only QEMU's stream carries an NVRAM or a TPM's state, which the agent cannot write. |
| The leader has the source start it paused. It moves so, and is destroyed once it has landed | the attempt, the seeds, every check of a destination, NVRAM and TPM | QEMU holds no copy of a stopped guest, and each of the driver's resumes must learn to refuse. The tenant's `virsh start` fails for as long as it is seeded. It takes memory at both ends. |
| A transfer of its own, with the definition handed over at its end | the seeds | It needs a second commit protocol, and its model. |

The second is the most promising. Any of them also changes when a rack is safe and whether a hall fits, so the ledger, the plan and the audit
must know such VMs first. Without that, a rack could be called safe and then be woken.
