# An upgrade counted a silent host as emptied

**Found by** a model-run test of upgrades.

**How it showed.** A drain of de4e641b had a silent host out, which ran a guest that the log lacked. After the upgrade it was not late, and `--done` was taken.

**Cause.** Format 4 does not log that a host was found empty, so the upgrade took each one with no VM for such.

**Fix.** None that is out counts until a leader finds it empty. If it had no VM at the upgrade, that finding does not make the drain later.
A first try kept the guess wherever the log had no objection, which is just this case.

**Test.** `Format4Test.noHostThatIsOutCountsAsFoundEmptyAfterTheUpgrade`.

**Cost.** `--done` is refused for a host that is powered off across the upgrade, until it answers or is declared off.
