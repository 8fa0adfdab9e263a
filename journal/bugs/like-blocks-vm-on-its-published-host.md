# `--like` kept a host that had become too slow

**Found by** a model-run test of the tools. The hall was said not to fit, though a fast host could take the VM.

**Cause.** A preferred host was booked if it had room, whatever its speed.

**Fix.** It is booked only if it has the rate that the VM needs, or no host has. The same holds for `return`.

**Test.** `HostChoiceTest.aPublishedHostThatHasBecomeTooSlowIsGivenUp`.

**Cost.** A calm VM may lose its published host to make room.
