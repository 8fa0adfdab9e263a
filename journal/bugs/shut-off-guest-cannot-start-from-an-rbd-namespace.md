# A shut-off guest that moved to an RBD namespace could not start

**Fixed by a refusal. Found by** a model-run test of volumes.

**How it showed.** The guest was called moved, and its rack safe. Its next start failed with "error reading header from tenant/db".

**Cause.** The definition names the image as `POOL/NAMESPACE/IMAGE`. libvirt 11.3 splits that at the first slash, and gives QEMU no namespace. The agent's own `qemu-nbd` was told it, so the copy succeeded.

**Fix.** The agent asks its libvirt what it would tell QEMU of such a disk (`PoolAccess`). If the namespace is lost, it lists the store as one that it cannot fill, and refuses each seed.
A version number would not do, since distributions have patched this.

The manual offered namespaces, so another way was looked for. QEMU takes a namespace only as an option of its own, which libvirt 11.3 has no element for. `qemu:override` reaches only devices, and not their images.
No libvirt that can name a namespace was at hand, so a move to one is untried.

**Cost.** One call to libvirt for each attachment of an agent whose store is a namespace.

**Test.** `LibvirtShutOffIT.aHostTakesAnRbdNamespaceForReachableOnlyIfItsQemuWouldBeToldIt`.
