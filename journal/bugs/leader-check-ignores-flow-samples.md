# The leader's check ignored flow samples

**Found by** a model-run test of the command line and the API. `evacuate --id` began a night that plain `evacuate`
refused.

**Cause.** The client applied the sampled flows before it made its `Preview`, and the leader did not.

**Fix.** `Preview` applies them itself, for both, and after it has added the guests that the files lack.

**Test.** `CommandRoutesIT.itCountsChatterThatOnlyFlowSamplesShow`.

**Cost.** One more read in the check, where there are samples.
