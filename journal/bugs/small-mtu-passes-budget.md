# A link passed its budget if its packets were smaller than the site said

**Found by** a model-run reading of the manual's assumptions. Through a tun device with an MTU of 576 that no file stated, a real stream's fullest second held 105.3% of its lease and allowance.

**Cause.** A lane paid for headers by the stated `mtu`, or by 1,500.

**Fix.** On a real path it also reads its kernel's segment size, in the call that already counts retransmissions, and pays by the smaller. That run then held 93.8%.

**Test.** `PacketSizeTest`.

**Cost.** None where the `mtu` is true. A plan still goes by the files, and so is short by those headers. A proxy that cuts packets anew is not seen, nor are a tunnel's own headers.
