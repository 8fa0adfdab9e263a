# A broken destination was not called failing if it was the only one, or few guests were left

**Found by** reading [the rule for blame](../blame.md).

**Cause.** A host was blamed only once a guest that failed there had landed elsewhere. Under libvirt the agent had better evidence, and threw it away:
after a failed start it tries a guest with no device.

**Fix.** The agent reports that this failed too, and the second such failure in a row names the host as `FAILING`.

**What cannot be fixed.** Under bare QEMU only the operator's program starts guests, and only those that it knows. A failed load shows nothing either.
There, a broken host with sound guests and a sound host with broken guests give the same reports until some guest lands, so any rule
would be wrong about one of them. The blocked VMs say that the fault may be either's.

**Tests.** `ImpedimentTrackerTest.oneGuestIsEnough…` and `LibvirtFitIT.aStartThatFails…`.

**Cost.** One field of a report.
