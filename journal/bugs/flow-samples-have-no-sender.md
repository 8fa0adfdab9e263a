# Any local process can give an agent flow samples, and could steer a lab's links

**Found by** reading.

**The lab is fixed.** A link took cuts from whoever reached its port. It now takes them only at a path that is drawn from the lab's root key.
`DrainIT.aLinkOfTheLabTakesNewsOnlyFromThoseWhoHoldItsKey` shows it.

**sFlow is fixed on loopback,** the default. Its datagrams carry no proof, so `Senders` looks the sending socket up in the kernel's table. Root, the agent's user and the owner of
`/run/openvswitch` are believed. Another machine's datagrams cannot be judged, so another `--sflow` address takes any.

**Test.** `DatagramTest.aSenderIsKnownByTheOwnerOfItsSocket` and the next. The earlier test sent as the agent's own user. No real switch was tried.

**Cost.** A sampler of another user, or one that closes its socket at once, is dropped with a warning. Each link of a lab reads the lab's root key.
