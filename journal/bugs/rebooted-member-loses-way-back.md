# A member that was booted again lost its way back

**Found by** a model-run test of the core. A tenant stopped and started a member that had crossed, while its staged
group was split. The group then had to turn back, that member was never admitted, and it stayed split. d6cb82d turned
back in time.

**Cause.** The fix for [retreat-enters-safe-rack](retreat-enters-safe-rack.md) took the way back from every VM that is
found, though this one's host had been kept for it all along.

**Fix.** A VM keeps it if its group has been split ever since it crossed.

**Test.** `TurningBackTest.aMemberThatIsBootedAgainKeepsItsWayBackOnlyIfItsGroupWasSplitMeanwhile`. An earlier
test demanded the refusal in just this case. It now demands it of a member that crossed before the present split.

**Cost.** None.
