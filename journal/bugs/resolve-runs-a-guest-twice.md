# `resolve` resumed a guest that ran on a third host

**Fixed. Found by** a model-run test of the core, on real processes. A destination died after the commit and was declared off. The guest was booted on a third host,
whose agent was down or which the files lacked. `waves resolve VM` then resumed the source's copy too.

**Cause.** `Resolutions` walked only the files' hosts, and took a host with no current listing for one without the guest. A listing was also "not current" for a moment after any finished move.

**Fix.** The word needs a listing that was begun after the command, from every host that has had an agent and is not declared off. It waits 9.5 s for them, as it did for the source.

**Cost.** One silent host anywhere holds up `resolve VM`, and so keeps that guest stopped, until its agent is back or it is declared off. The refusal names the host.

**The first fix had no way round a live but silent host,** other than to declare it off falsely. 6 of 200 trials of `bench/faults --cold` then had long pauses, while some unrelated host was cut off.
`resolve VM --anyway` is now the operator's word that no silent host runs the guest. The simulated operator gives it only when that is true, so the audit needed no new excuse.

**A model-run test of the fix** shut the guest off on the third host, and `resolve` then resumed older memory. It is now refused while that host defines a guest that was seen to run there.

**Tests.** `DoubtTest.aGuestIsNotGivenBackWhileASilentHostMayRunIt`, and the three that follow it.
Two older tests and the simulated operator [now give `--anyway`](../changed-checkers.md#resolve-beside-a-silent-host).
