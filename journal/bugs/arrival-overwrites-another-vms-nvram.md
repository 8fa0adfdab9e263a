# An arriving guest overwrote another domain's NVRAM

**Found by** a model-run test that renamed a shut-off `web` to `web-old`, and then moved its successor `web` to that host.

**Seen.** `web-old` read the other guest's variables at its next boot, and its own were gone.

**Cause.** `NAME_VARS.fd` passed as the guest's own by its name, but a renamed domain keeps its file.

**Fix.** `StateFiles` refuses a guest if any other domain of the destination, running, shut off or arriving, names the same NVRAM, `varstore`,
writable firmware, TPM state or memory file. The file's presence is no test, since a guest's own stays on each host that it has left.
To give the guest another file was weighed. Its next destination would refuse that name, as a path that reaches into its host.

**Cost.** The arrival of a guest with such a file reads each of the host's definitions once. As with a namesake, `survey` does not
foresee the refusal, since that would be a question for each guest and host.

**Test.** `LibvirtFitIT.anNvramThatAnotherDomainNamesIsNotOverwritten`.

The reverse is [a bug of its own](new-vm-inherits-a-departed-vms-nvram.md).
