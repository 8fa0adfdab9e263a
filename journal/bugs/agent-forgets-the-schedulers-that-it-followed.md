# An agent that started over forgot the schedulers that it had followed

**Found by** a model-run test of the operator's tools. All three schedulers were replaced in turn, and then rebooted. Every agent
heard of the new era, and from then on dialled only the three dead addresses.

**Cause.** Each incarnation began from the cluster file as the process had read it.

**Fix.** It takes over the addresses that the last one was told.

**Test.** `AgentTest.stillDialsItOnceItHasStartedOver`.
