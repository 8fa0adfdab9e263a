# A lost guest had no UEFI variables if its destination had already defined it

**Found by** a model-run test of the fixes for guests.

**How it showed.** Both hosts lost power between the commit and the resume. The guest booted at its destination with the template's variables.

**Cause.** Such a definition is stored only at the stop, so `Reception.keepFlash` did nothing in the first pass. The flash counted as kept all the same. By reading, [storing the flash early](slow-system-disk-keeps-a-uefi-guest-from-moving.md) brought it in, and so reopened [an earlier bug](lost-guest-is-left-where-its-nvram-never-came.md).

**Fix.** The flash is always remembered, and each definition that carries one is synced as it is stored.

**Test.** `LibvirtDriverIT.aLostGuestFindsItsVariablesAtADestinationThatHadDefinedIt`. The case passed once on real programs after the fix.

**Cost.** For such a guest, a sync of the definitions' folder at the stop. It was not measured.
