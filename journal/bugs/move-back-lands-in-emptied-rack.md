# An earlier move back landed in the rack that was being emptied

**Found by** a model-run test of the core. A VM was asked back while its own host was cordoned, and then `evacuate
--rack` named another rack. The VM was placed there and stayed, and status said Done.

**Cause.** `evacuate` judged a waiting move back by the VM's own host, though placement may choose any.

**Fix.** `evacuate` notes its hosts in each move back that it leaves standing. They are a placement rule of that VM,
which the planner and the log share, so it gets another host or is blocked with the reason. A first fix [called the move
off](move-back-is-dropped-in-silence.md) instead.

**Test.** `StandingRequestsTest.onlyALaterMoveBackLandsOnAHostThatIsToBeEmpty`.

**Cost.** Each such VM keeps a list of hosts in the snapshot until it is next asked for.
