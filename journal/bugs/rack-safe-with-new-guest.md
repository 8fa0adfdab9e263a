# A rack was called safe while a newly started guest ran in it

**Found by** a model-run check of a recorded night. For up to 14.5 s after a tenant started a guest, `waves racks` said
"safe to power off".

**Cause.** A read used each host's last listing, and hosts list every 20 s.

**Fix.** Every read that names safe racks (`racks`, `hosts`, `status`, `night` and the page) first has `RackCheck` ask
the hosts of the vacant racks for a new listing, and a host that gives none within 2 s is unknown. A host that has
missed one round is not waited for again until it answers, so a frozen agent slows one read. `RACK_SAFE` events wait for
new listings too. Listing every second was the cheaper design, but only narrows the gap. The audit's 30 s and the
outside check's 25 s for a new guest in a safe rack are gone. A guest that starts after the read can still not be known.

**Test.** `SafeRacksTest.aRackIsNotSafeOnceAGuestHasBeenStartedInIt` and
`aFrozenHostMakesOnlyItsOwnRackUnknownAndHoldsUpOneReadAlone`.

**Cost.** Such a read takes one more round trip and a listing, with three messages for each vacant host; readers share a
round. It was not timed at 90,000 VMs. `RACK_SAFE` comes a second later. An agent of 2427b3e cannot be asked to list, so
its rack is unknown until it is upgraded.
