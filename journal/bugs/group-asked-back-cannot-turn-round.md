# A split group that was asked back could not turn round

Found by a model-run test of requests and later files. The member that had crossed was too busy to return, and the group
stayed split though its mate could have followed.

**Cause.** A retreat always led to the hall that the split began in, which was now the goal.

**Fix.** A retreat leads away from the present goal.

**Test.** `TurningBackTest.aSplitGroupThatWasAskedBackCanTurnRoundAgain`.

**Cost.** It is a rule of log format 3.
