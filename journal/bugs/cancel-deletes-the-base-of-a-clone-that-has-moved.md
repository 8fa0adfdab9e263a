# Cancelling one guest's move deleted the base of a clone that had moved

**Fixed. Found by** a model-run test of linked clones on real libvirt.

**How it showed.** A clone moved while the owner of its base was still being copied to the same host. That attempt was cancelled, and the clone lost its backing image.

**Cause.** The owner's copy already had its final name and the right hash, so the clone was given it as a template. An arriving guest was in no list of users, and the abort took the name away without asking.

**Fix.** A file serves as a template only if it is no guest's own, on any host of the store (`Templates`). That counts lent copies, and images that are about to be set aside. An abort leaves a copy on which another guest is known to rest.

**Cost.** The clone gets a copy of its own. So does a guest whose template's writers cannot be found out, once for each host or store.

**Tests.** `BelongingsIT.aCopyThatIsLentToAnotherGuestIsNotTakenForATemplate` and the test after it, and `ImageUsageTest.anImageThatIsAboutToBeSetAsideIsNoTemplate`.
