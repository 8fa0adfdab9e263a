# Under libvirt 9.0 a shut-off UEFI guest arrived without its NVRAM

**Fixed. Found by** a model-run comparison of the product with libvirt's release notes, and shown on Debian 12's own libvirt.

**How it showed.** A guest with `<os firmware='efi'>` was called moved, and its next boot got a new NVRAM from the template.

**Cause.** The agent took the NVRAM's path from the stored definition. Before 9.2, libvirt writes that path only into the live one.

**Fix.** `StatePlaces.unnamedNvram` gives libvirt's default path for such a definition. That file is carried, a stale one at the destination is removed, and the source's is set aside.
The same mistake was possible at the other end, where libvirt drops what it does not know of a definition, or chooses another file. So the destination now reads the stored definition back.
It refuses the guest unless that still leads to each file that comes with it, in the same format.

**Cost.** One more call to libvirt in each arrival.

**Test.** `OlderLibvirtTest`. CI has only libvirt 11, so the moves were run by a script: from 9.0 to 9.0, from 9.0 to 11.3 and from 11.3 to 9.0. The variables arrived in each.
In the last, a guest whose TPM had a `<source>`, which 9.0 drops, was refused.
