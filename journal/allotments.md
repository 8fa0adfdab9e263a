# Counting pinned CPUs, huge pages and NUMA memory

**Problem.** A destination checked only that such things exist. Two guests that were pinned to the same cores of their own
hosts landed on one, and shared those cores.

| option | outcome |
| --- | --- |
| keep guests with overlapping pins on different hosts | Not built. Every host of a hall tends to pin the same numbers, so a drain within a hall would find no room. |
| count them in the planner, as it counts memory | Added later, see below. It needs each guest's and each host's figures in the log, by node and page size, and the destination must still choose the cores. |
| **the destination counts, and fits the definition** | It alone knows what its guests hold. The survey asks it the same question, so a full host is left out of the plan. |

A guest owns its CPUs if they are no more than its vCPUs. A larger set is a pool that guests share, and is left alone. A taken CPU is replaced
within its node, so the guest's memory binding stays right. Memory is never bound to other nodes.

libvirt holds back the definition of a guest that is arriving. So the agent keeps those guests' shares in memory. An agent that dies
loses them, and libvirt then kills those copies too.

**The plan's sums.** With the destination alone counting, a hall was said to fit that did not. Now a VM and a host each have named amounts
in one column, `dedicated`. A column for each kind was not built: nodes times page sizes have no fixed number. Only the libvirt driver knows what
the names mean, and `AllotmentTest` holds the sums against the destination's own answer for 441 pairs of guests. That found a fault in the
destination: it took a guest bound to a node's huge pages though unbound guests had used all the host's. Only the destination counts a guest
with no row, or memory that is bound to several nodes. A host with isolated CPUs offers only those, though a guest may keep others that are free.

**Tried.** Pins on real daemons (`LibvirtFitIT`). Huge pages and several nodes only on a made-up `/sys` (`AllotmentTest`).

**Overcommit** is a factor on a host's memory, applied as `hosts.csv` is read. The log, the planner and the audit know only the product.
