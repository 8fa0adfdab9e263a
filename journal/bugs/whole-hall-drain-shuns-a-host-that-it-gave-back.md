# A drain of a whole hall never used a host that it had given back

**Found by** `bench/faults` at bad2da52: drains and cloud 9300891, cloud 9301605 and mixed 9200322. Mixed 9301486 of a few commits earlier is alike.

**How it showed.** A whole hall was drained at once, with `--to` that hall and one that took no guests. A host was given back, and the other guests stayed blocked.

**Cause.** Such a drain has no host open in its own hall, so that hall was struck from its list, for good.

**Fix.** It is struck only until the drain gives a host back. A group then stays if each member has room, as with any other drain that names its hall.

The first fix missed that a split group passes over such a hall too. Mixed 9301486 still failed with it, and a member could leave for the other hall while its mate stayed. Both now go by one rule.

**Tests.** `DrainHallsTest.aDrainOfAWholeHall…`, for lone guests and for a group, and the next.

**Cost.** None is known.
