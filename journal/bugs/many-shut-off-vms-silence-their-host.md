# A few hundred shut-off VMs made their host seem not to answer

**Found by** a model-run test of b41f9d86 on real processes.

**How it showed.** A host with 400 shut-off VMs and one running guest was drained with `--leave-shut-off`. The guest moved, and after 120 s the drain still said "a1 has yet to list its guests".
With 100 such VMs, 2 of 4 reads called the empty rack unknown.

**Cause.** Each listing examined every definition afresh, at some 30 ms each, and so did the agent's look for changed disks every 2 s. A read waits 2 s for a listing.

**Fix.** [A listing examines only what has changed](../listing-many-definitions.md).

**Cost.** On a host with more than eight shut-off VMs, a change that no file shows is noticed in turn, and not at the next listing. Attempts and deletions still look afresh.

**Tests.** `LibvirtImagesIT.aListingExaminesTheDefinitionsThatHaveChanged…` and `ShutOffDisksTest`. The script that found the bug passes.
