# Any local process can give an agent flow samples, and could steer a lab's links

**Found by** reading.

**The lab is fixed.** A link took cuts from whoever reached its port. It now takes them only at a path that is drawn from the lab's root key.
`DrainIT.aLinkOfTheLabTakesNewsOnlyFromThoseWhoHoldItsKey` shows it.

**sFlow is open.** Its datagrams carry no proof, and Open vSwitch sends them from an ordinary port. False samples sway the order of moves, but no limit.

| weighed | why not |
| --- | --- |
| Look the sender's port up in `/proc/net/udp`, and believe only root | Switches often run under a user of their own, and a sender can have closed its socket by then. |
| Keep to the first sender | A switch's restart changes its port, and a stranger may be first. |
| A secret in the datagram's agent address | Every host's switch would have to be set up anew. |

`DatagramTest.samplesFromAProcessThatIsNotTheSwitchAreNotBelieved` is expected to fail.

**Cost.** Each link of a lab now reads the lab's root key.
