# A repeated join dropped a host's disk folders

**Fixed. Found by** a model-run test of the operator's tools. `waves join --hypervisor URI` removed the earlier `--disks` and `--store`, and the host's guests were then blocked.

**Cause.** Those settings are stored only inside the hypervisor's URI, which the new one replaced.

**Fix.** Each folder and pool of the earlier URI is carried over, unless the new one names that store or that place. To remove one, edit `agent.env`, as for any other setting.

**Test.** `HypervisorOptionsTest.aNewHypervisorKeepsTheFoldersThatItDoesNotName`.
