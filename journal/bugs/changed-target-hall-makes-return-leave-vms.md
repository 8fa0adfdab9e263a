# A return leaves VMs in a hall that is no longer a target

**Open. Found by** a model-run test of the fixes to drains. In one run, the target hall was replaced, and `return` then ended green without the VM that had gone there. It is untraced.

No fix has been tried, and it has no test yet.
