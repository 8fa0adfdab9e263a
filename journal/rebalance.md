# Rebalancing

## The problem

Nothing evened out a hall's load. The aim was to bring every host within 10 points of the mean, in memory and in vCPUs, moving at most 1.3 times the least memory that could.

## The design

A host's imbalance is what it has above that band and lacks below it, with vCPUs counted as the memory that the hall's VMs have for as many. `Rebalancer` takes moves in passes,
by the imbalance that each removes for a byte. It then undoes the moves that later ones made needless, and lets smaller VMs replace larger ones. Traffic only breaks ties.
The leader runs it off the decision thread and logs the moves, each with [a target](targeted-moves.md). An exact solver was not tried: a hall has about three million pairs of a VM and a host.

`bench/rebalance` draws halls of 9,000 VMs with five histories, and takes a sixth from the generator. Its bound is the most of what must leave the hosts and what must arrive, were VMs divisible.
The design was developed on seeds 1 to 3. The table has seeds 1 and 2 of the five histories.

| design | the furthest host, points | moved over the bound | moves of a second run |
| --- | --- | --- | --- |
| single moves, into room that is free at the start | 10.2 to 19.1 | 1.005 to 1.13 | 0 to 101 |
| with exchanges and stages | 9.9 to 10.0 | 1.006 to 1.27 | 0 |
| and no host overloaded to fill another measure | 9.9 to 10.0 | 1.006 to 1.26 | 0 |

Exchanges and stages were added together, so neither's own gain is known. Single moves left two kinds of host stuck:

- One is over in vCPUs and at the low edge in memory, so that every single move makes one worse. An **exchange** gives it one VM for another.
- One has no vCPUs free until its own VMs have left. To count on those departures would let moves block each other. So a rebalance has **stages**, each of which is what a further run would do.
  The log has them all, and begins each when the one before has landed. That is also why a second run finds nothing.

## Where it misses

Seeds 101 to 106 were not used in development. [The list of earlier figures](runs/earlier-figures.md#dry-runs-and-rebalancing) has their figures.

- Where each host's VMs are mostly of one flavour, two halls of six moved 1.34 and 1.35 times the bound. The bound does not know that such hosts must both give and take, and how loose it is there is not known.
  To add what a host must take in after shedding for its vCPUs did not raise it.
- The generator has halls whose hosts have 256 to 1,024 GiB and the same cores. Small hosts then need the VMs with the most vCPUs for their memory, of which there seem to be too few.
  The furthest host stays 20 to 22 points off, after 1.6 to 1.9 times the bound has moved. Whether the band can be reached there was not proved either way.
  A wrong guess was that the rebalancer's own overloading caused this. To forbid that changed little.
