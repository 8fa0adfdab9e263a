# A surge of tenants was taken for a slow host

**Found by** a model-run reading of the code.

**Cause.** Until counters show a surge, streams wait for answers and fall short of their leases. Two such spans limited
the destination to what it had carried, and the limit outlived the surge.

**Fix.** When a link's room proves to be under 85% of what is leased on it, the hosts that use it start afresh, unless
they were already found slow.

**Test.** `LeasesTest.aShortfallIsNotHeldAgainstAHostOnceItProvesToBeASurgeOfTenants`.

**Cost.** A host that is really slow is limited again half a second later. With no counters, the mistake stays until the
limit has risen.
