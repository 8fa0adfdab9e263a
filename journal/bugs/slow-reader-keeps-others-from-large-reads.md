# One viewer on a slow line keeps operators from every large read

**Open. Found by** a model-run test of b41f9d86 on real processes. Nothing has been built. Class names are those of that release.

**Fault** Three schedulers have the documented 512 MiB, and 44,000 VMs. One read-only client asks for `/v1/report?vms=true` four times, and takes each answer at about 130 KB/s. That is half of the 8 reports that are allowed at once.
An operator with another certificate and address then runs `waves vms`. Expected: the list. Got: "No leader answered within 30 s", exit 1, since every try gets 429. `/v1/ledger`, from which `waves evacuate` plans, gets 429 too.
That lasts until the viewer has its answers, which takes about two minutes at that rate. It showed in 2 of 2 runs. If the viewer reads quickly (`CONTROL=1`), `waves vms` takes 1 s.

**Promise.** api.md, Limits: "one client cannot shut the others out", and "Other clients are not delayed". journal/api-floods.md says that each quota has a reserve against just such a slow reader.

**Cause** `ApiServer.send` takes from `answersKib` with `Quota.take`, which knows no client and has no reserve. Only the counts of requests use `takeFor`. Four answers of 16 MB leave about 1 MiB of the 64.

**Right** Let no client hold more than a part of that quota, or keep a reserve of it for clients that hold none. `Bodies`, `Steering.plans` and `Steering.previews` use `take` in the same way.

**Test.** `checks/known/run stalls/slow-reader-keeps-others-from-large-reads`, which is expected to fail.
