# A landed guest's definition dropped its UEFI variables before their file was synced

**Found by** a model-run test that failed the sync of an NVRAM after the resume. The guest ran on, as it should.

**Cause.** The settling removed the label that holds the variables, and only then synced the file again. A power cut after both syncs had failed could have left the template.

**Fix.** The sync comes first.

The test fails it with a link to itself, on which `RealPath` overflowed its stack. It now gives up after 40 links.

**Test.** `LibvirtDriverIT.theDefinitionKeepsTheVariablesUntilTheirFileIsSynced` and `RealPathTest`.

**Cost.** The guest's autostart stays off for as long as that sync fails.
