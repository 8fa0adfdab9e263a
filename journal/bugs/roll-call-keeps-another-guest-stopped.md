# One move's dead destination kept another guest stopped

**Found by** `bench/faults`: night 5007495 at 35e58beb, and cloud 9300783 at bad2da52.

**How it showed.** A source's agent was killed with a guest stopped, and the leader failed. The guest stayed stopped for 5 s after each election, 15.6 s in all, though its move had been aborted.

**Cause.** A new leader [held that source's join](unnoticed-restore-runs-guest-twice.md) for the whole roll call, since another of its moves had a silent destination. An agent that has not joined resumes nothing.

**Fix.** If the source has any other move open, its join is held for 1 s only. The move with the silent destination is then aborted in doubt, as it was after 5 s, so its source still waits for a ruling.
To hold no join at all was not chosen: a doubted attempt's seed ends, and a live destination may be heard a moment after its source.

**Tests.** `UnheardHostsTest.aRestartedSourceDoesNotWaitOut…`. It replaces one that asserted the wait. `RestoreTest.soItDoesThoughAnotherOfItsMoves…` shows that a lost commit's source still does not resume.

**Cost.** If the source's agent has restarted, and a destination is heard between 1 and 5 s after an election, that move's seed is made again.
