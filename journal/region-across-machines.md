# A region on separate machines

## The question

On one 32-core machine, reads stalled for up to 1.8 s, and a leader that was frozen for 5 s cost 7 s of link time
([region-overload](region-overload.md)). There the 18,000 agents share the schedulers' cores and kernel. Are those two the
schedulers' own, or the benchmark's?

The smallest layout that tells has a machine for each scheduler, enough others for the agents' six processes, and one that measures.
