# A click on a rack did not list the VM that had come back to it

**Found by** a model-run test of the web page. The VM was listed under its first rack, which was safe.

**Cause.** The page knew only where a VM began.

**Fix.** A row has `back_on` if the VM is on another host of the hall, and is listed there.

**Test.** `PageIT.aRackListsTheVmThatCameBackToItAndNamesKeepTheirSpaces`.

**Cost.** None.
