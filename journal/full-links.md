# Full links on separate machines

## The questions

One machine cannot hold 990 agents beside five schedulers that have two cores each to themselves. Its stalls are also injected, and real ones are not.

1. Where does such a leader's time go under commands and reads, after its predecessor is killed, and after every scheduler has lost power?
2. What share of the budgets do the changed leases carry there, beside b41f9d86?
3. How long does the whole hall then take, and do its pauses keep their limit?

Thirteen machines are the fewest that answer them: five of 2 cores for the schedulers, and eight of 8 cores for the hosts.
