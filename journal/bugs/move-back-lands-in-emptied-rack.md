# An earlier move back landed in the rack that was being emptied

**Found by** a model-run test of the core. A VM was asked back while its own host was cordoned, and then `evacuate
--rack` named another rack. The VM was placed there and stayed, and status said Done.

**Cause.** `evacuate` judged a waiting move back by the VM's own host, though placement may choose any.

**Fix.** `evacuate` marks the moves back that it leaves standing. If one is then placed on a host that is being emptied,
the log calls it off in place of admitting it, as it would have done at once had the host been known.

**Test.** `StandingRequestsTest.onlyALaterMoveBackLandsOnAHostThatIsToBeEmpty`.

**Cost.** Such a move is called off though a third rack might have had room. To cordon the emptied hosts and ask again
sends it there.
