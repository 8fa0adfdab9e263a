# Files that restored a dead host could put its shut-off VM on a wrong one

**Fixed. Found by** `bench/faults --cold`, seed 98000462 of a19c144f.

**Cause.** A shut-off VM moved to a host that then lost power and was declared off. Files dropped that host. Later files listed it again, and wrongly put the VM on another host.
A row outranked a hypervisor's word whenever the old or the new files lacked the VM's host. So the ledger looked for the VM on the other host, and took it for deleted.
When its real host came back, the definition there counted as a possible leftover, and the next evacuation did not move it. The VM was intact, and never ran twice.

**Fix.** Such a VM [keeps its row while its host is dropped](lost-shut-off-vm-leaves-its-store-safe.md). Files that list the host again are now judged as if it had never been dropped.
Files that name another host and still lack the old one are believed, as before.

**Test.** `ColdMovesTest.filesThatRestoreThatHostDoNotOutrankItsWordOnWhereTheVmIs`.
