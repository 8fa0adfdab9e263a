# `survey --write-lab` wrote a folder that `simulate` refused

**Found by** a model-run test of the files and imports. A guest that the cluster had found was in `lab/memory.csv` and
not in `vms.csv`.

**Cause.** Compression samples were not cut down to the site's VMs.

**Fix.** `WorldWriter` writes them for listed VMs only.

**Test.** `SimulateCommandTest.aLabIsWrittenOnlyForTheVmsOfItsSite`.

**Cost.** None.
