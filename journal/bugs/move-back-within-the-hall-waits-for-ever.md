# A move back to a mended host waited for ever

Found by a model-run test of drains. The guest stayed `WAITING`, with no block and no remedy.

**Cause.** The planner chose the empty host, and admission had a rule of its own that refused it.

**Fix.** Both go by `Drains.closes`, and the move back reserves what it may enter.

**Test.** `MovesBackTest.itReservesTheHallAndMayEnterAHostThatIsEmpty`.
