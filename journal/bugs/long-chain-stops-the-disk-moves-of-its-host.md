# One guest with a chain of 100 images stopped the disk moves of its host

**Fixed. Found by** a model-run test of belongings.

**How it showed.** A neighbour's move was never cleared up, and no guest with a local disk could arrive.

**Cause.** Java's parser stops at 100 levels, and each backing image is one. One definition that could not be parsed failed the reading of all.

**Fix.** The parser takes more levels than libvirt does. A domain that cannot be read is a doubt about that domain alone, which holds up no move.

**Cost.** None.

**Tests.** `LibvirtImagesIT.aChainOfMoreThanAHundredImagesIsRead` and `noImageIsFreeWhileAHeaderCannotBeRead`.
