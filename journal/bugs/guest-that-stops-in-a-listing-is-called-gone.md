# A guest that stopped during a listing was called gone

**Found by** the model-run outside check, on libvirt under heavy load. An owner started a shut-off VM and then saved it. Status called the VM gone for 77 s, and it did not move until its agent restarted.

**Cause.** An agent lists the definitions first and the running guests second. A guest that stopped between the two was in neither list, and was only named as shut off.
The leader takes a VM that is named but not described for one that cannot move.

**Fix.** If a name has no description, `GuestListing` lists the definitions again. A guest must now stop, start and stop again within one listing to be missed.

**Test.** `GuestListingTest`.
