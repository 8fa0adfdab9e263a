# A failover forgot a silent host that the inventory lacks

**Found by** a model-run reading of the rack check. Such a host may stand in any rack, so none is safe while it holds a guest. If it
fell silent and the leader then changed, racks were called safe.

**Cause.** Only the leader remembered that it held a guest.

**Fix.** The log keeps that with the host's agent, until a listing says otherwise.

**Test.** `SafeRacksTest.noRackIsSafeWhileAHostThatTheFilesLackHoldsAGuestOrFellSilentWithOne`.

**Cost.** Two fields in format 3. Such a host that never returns must be added to `hosts.csv` and declared off.
