# Placing every VM beforehand

## The problem

A destination may end 98% full in memory and in vCPUs, with spread groups that need most of its hosts.
Tight packing wants to fill one host after another. Speed wants moves that run together to land on
different hosts and racks.

## The design

Speed chooses, and a repair step packs. VMs go largest first to the best of a few sampled hosts, which
fills all hosts evenly. A VM that fits nowhere picks the host that it lacks least on, and that host
trades VMs with others until it fits.

A best-fit packer was planned as a fallback, and never needed. The repair step placed every VM in 248
planted halls at 98% of both resources, and in a hall of 9,600 at exactly 100% of memory.

## What failed

Candidates first came from a cursor over the inventory, with racks interleaved (94f35f3). Generated halls
showed nothing wrong, since their slow hosts lie at random. Halls of 9,000 VMs built against it did:

| destination | forecast ratio before | after |
| --- | ---: | ---: |
| the first 420 of 800 hosts have 0.1 Gbps, and are not needed | 1.584 | 1.037 |
| 100 of 390 hosts have 0.25 Gbps, and are needed | 1.082 | 1.048 |
| one rack on a thin uplink has 800 of 1,000 hosts; its bytes alone give about 2.3 | 4.265 | 2.346 |

The hosts are now shuffled once with a fixed seed, more are sampled while the best is poor, and a host
or rack pays for its share of the whole night above 60%.

90,000 VMs in one spread group took 73 s, since each that could not be placed searched every host
several times. Shapes that failed are now remembered until room is freed: 1.3 s.

A seeded fault run left two VMs blocked for want of room, while a group that could not converge on its slow destination
kept its own. A unit's convergence is known only once it has hosts. So where a unit that could cross is left out, the
planner now places again, with those that cannot converge choosing last.
