# Agents never dialled a scheduler at its new address

**Found by** a model-run test of the operator's tools. After the runbook's recipe the new scheduler led with no agents,
and nothing moved.

**Cause.** An agent ignored any address for an id that it already dialled. Schedulers and clients kept first addresses
too.

**Fix.** When a dial fails, an agent tries in turn what each scheduler last announced, and stays with what works. It
never holds two connections to one scheduler, which would replace each other. Clients take a redirect's address when
their own is silent.

**Test.** `AgentTest.followsASchedulerToItsNewAddress`.

**Cost.** While schedulers disagree on an address, a dial may go to the wrong one first. An agent stays with an old
machine for as long as a scheduler of that id answers there.
