# A return after a cancelled one checked nothing

**Found by** a model-run test of the operator's tools. It began while an original host was without power, and its VM
went elsewhere for good.

**Cause.** The check was skipped once a way back had begun.

**Fix.** It is skipped only if the repeat adds no VM, as for `evacuate`.

**Test.** `TrueStatusTest.aReturnAfterACancelledOneIsCheckedAgain`.

**Cost.** None.
