# An `evacuate` with no files after a return read the counters the wrong way round

**Found by** a model-run test of [the fix that caused it](return-after-emptying-the-other-hall-does-nothing.md), through the API. Tenants left 2 Gbps of a link, and migration took 5.8.

**Cause.** The counters count away from the hall that the operator's files empty. That `evacuate` began another evacuation from the return's swapped halls, which then passed for such files.

**Fix.** Only an `evacuate` that brings files begins another. A `return` that would have to swap the halls again after one with no files is refused, and asks for them.

**Test.** `NextEvacuationTest.withoutFilesTheCountersStayAsTheyWere…`.

**Cost.** One field in format 5, and that refusal.
