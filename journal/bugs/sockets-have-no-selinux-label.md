# Nothing labelled the stream's and NBD's sockets for SELinux

**Found by** a reading of libvirt's manual, which leaves those labels to the caller. Not run under SELinux.

**Fix.** `SocketLabel` labels the agent's listeners, and `waves join` installs a module that labels their folder. [The journal](../kvm.md#selinux) has the reasons.

**Test.** `SocketLabelTest`, with plain files in place of the kernel's.
