# A guest that stayed after its stop was not announced

**Found by** reading what a tenant's pings wait for. QEMU 10.0 sends five reverse ARP packets for a guest as soon as it has loaded it, though it
stays stopped; a capture on a plain `-S -incoming` showed them. That is before the commit. After an abort or a revert the switches therefore point at the
destination, and nothing told them otherwise. A guest that only answers would get no packet until it sent one, or a neighbour broadcast for it.
That outage is inferred, and was not timed on a switch.

**Fix.** Both drivers give `announce-self` when a source resumes a guest that its attempt had stopped. It lasts about 4 s, since the destination's own rounds can
come later than the resume.

**Tests.** `aGuestThatStaysAfterItsStopIsAnnouncedAtItsSource`, in `QemuOwnershipIT` and `LibvirtDriverIT`.
