# A series of `bench/real-rates` never ended its first run

**Open. Found by** that benchmark, in about one series of thirty.

**Cause.** One is known and mended: the benchmark could give two of its processes the same port. That explains one series in 125, so there may be another,
and it may be the product's. [Two pumps](../two-pumps.md) has the search, in which it did not show again.

**Test.** The script in `checks/known` runs one series. It seldom shows the hang, and then prints what `waves why` says.
