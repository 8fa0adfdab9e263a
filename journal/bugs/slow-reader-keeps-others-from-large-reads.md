# One viewer on a slow line keeps operators from every large read

**Found by** a model-run test of b41f9d86 on real processes. Class names are those of that release.

**Fault** Three schedulers have the documented 512 MiB, and 44,000 VMs. One read-only client asks for `/v1/report?vms=true` four times, and takes each answer at about 130 KB/s. That is half of the 8 reports that are allowed at once.
An operator with another certificate and address then runs `waves vms`. Expected: the list. Got: "No leader answered within 30 s", exit 1, since every try gets 429. `/v1/ledger`, from which `waves evacuate` plans, gets 429 too.
That lasts until the viewer has its answers, which takes about two minutes at that rate. It showed in 2 of 2 runs. If the viewer reads quickly (`CONTROL=1`), `waves vms` takes 1 s.

**Promise.** api.md, Limits: "one client cannot shut the others out", and "Other clients are not delayed". journal/api-floods.md says that each quota has a reserve against just such a slow reader.

**Cause** `ApiServer.send` takes from `answersKib` with `Quota.take`, which knows no client and has no reserve. Only the counts of requests use `takeFor`. Four answers of 16 MB leave about 1 MiB of the 64.

**Fix.** Every share of a `Quota` belongs to a client, and every quota has a reserve for clients that hold none of it. A large answer is held compressed (`EncodedAnswer`), on followers too. Backups and streams of events now count as well.

**Cost.** A large answer to a client that does not accept gzip is compressed and then expanded again.

**Test.** `ClientSharesTest.aQuotaHasRoomForAClientThatHoldsNothing` and `anAnswerIsHeldInLittleRoomAndComesOutWhole`.
