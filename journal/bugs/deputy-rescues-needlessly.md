# A deputy could start a rescue beside a sound agent

**Found by** a model's reading of the deputy's shell. It was not seen on real processes.

**Cause.** The shell rescued if any ticket was out after its wait, even one that had come out that instant. That would
abort the host's moves, though it could not run a guest twice.

**Fix.** Only a ticket that was out for the whole second of silence counts. It costs nothing.

**Test.** `DeputyTest.aTicketThatHasJustComeOutStartsNoRescue`.
