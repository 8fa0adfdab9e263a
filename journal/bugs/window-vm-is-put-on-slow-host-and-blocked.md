# A VM with a window was given the slowest host

**Found by** a model-run test of site files. It was then blocked, as its window was too short there.

**Cause.** Placement asked for speed only for busy writers.

**Fix.** The rate that ends a copy before its window closes is a need too.

**Test.** `HostChoiceTest.aVmWithAWindowGetsAHostThatIsFastEnoughForIt`.

**Cost.** None. Each VM's need is judged alone, with a margin of two, and not together with others on its host.
