# A VM's pause and throttle in the report

## The problem

The outside check compares a cluster's report with what the hypervisors saw. A source whose clock leapt had a throttle of
9.8 s reported as 1,503 s. A pause of 169 ms was reported as 485, probably because the leader dated the resume by the arrival
of a report; that run's record was not traced. Reading the code showed a third fault: a throttle that outlasted its
attempt's abort, as at a frozen source, was not charged.

A process cannot tell a leap of its clock from a freeze, and a freeze must count, since the guest stays throttled or stopped.
So every span needs a second clock.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| the leader bounds each increment by its own time between two reports | The next leader takes the source's total, leap and all. A late report followed by a prompt one cuts off time that did pass. |
| the hypervisor's clock as the witness | It would pass the check, which skews one process. A real leap is the whole host's. |
| the leaders' wall clocks across a failover | Their skew would become an error in every pause that spans one. |
| every scheduler answers an agent's question about the time | New traffic, and no witness when all of them restart. |
| **the source corrects itself from its grants, and the destination's clock bridges a failover** | Both agents live as long as the attempt does. It adds a few numbers to messages that are sent anyway. |

A leap and a late message can only lengthen a span that is bounded by cause: from a grant's sending to the arrival of a later
report, or from the destination's confirmation to its resume. So the shorter of two such readings is the better one.

## Results

`bench/faults 1 1500` now holds the log's figures against the hypervisors', for VMs none of whose agents was killed. A figure
is off if it is out by 11% and by 50 ms of pause or 0.25 s of throttle.

| commit | pauses that are off | throttles that are off |
| --- | ---: | ---: |
| daff9dc | 255 of 20,585 | 0 of 206 |
| 7b19cf8 | 1 of 20,685 | 0 of 204 |

The one is seed 1325, 31.7 s for 19.1 s. The destination's clock and a scheduler's both leapt inside that pause.
These seeds throttle too seldom to show the fault in throttles; `CostRecordTest` aims at it.

## What the next run found

On 7b19cf8 the check's `report-costs` passed in both scenarios, and `room` failed: 102.5% for a second, just after the
leader's clock had leapt by 19 s. The link ran at its budget for 0.3 s. The counters' rate had been taken over a span that held
the leap, so the tenants seemed to be gone. That fault was older than this work, and shows only if a link whose tenants
set its room is full at that moment. A read that comes over 0.15 s late now puts the spans across it in doubt. Dividing by the
shortest possible span was the other choice, and would take room away at every stall of a busy leader.

## An abort before the source is heard

In the outside check's `distant` scenario, seed 311, a new leader aborted an attempt that had sent 1.08 GiB, charged it nothing, and gave
as the reason that a guest of 50 MB/s "writes faster than it can be copied now". `CostRecordTest` reproduces both, with a frozen source
and a killed leader.

- An abort charged what its leader had heard, and only the throttle was corrected later. The ledger now notes the bytes that a decision
  charged too, and the source's settling adds the rest. A log of format 1 replays as before.
- To a leader that has not heard the source, the attempt looked as if it had not begun. Such an attempt is given up at once if it cannot
  converge on the room that there is, since nothing is lost, and a new leader remembers no better room. It is now parked until its hosts
  answer, and then judged as any other copy.

## The last thirty

Over 10,000 seeds, 30 of 80,213 pauses were still off at 28cf139. Tracing one of each size gave two kinds.

| kind | how many | what was done |
| --- | ---: | --- |
| an agent froze between a command and its answer, and the freeze was taken for part of the pause | 26 | The agent already used QEMU's own time for a stop, and for a resume at the destination. The simulated hypervisor gave none, so most of these could not have happened under QEMU. It now does. A resume at the source was not dated under any driver, and now is. |
| a source's clock leapt, the leader changed, and the destination's clock was not to be had: its agent had restarted, or was frozen | 4 | The two leaders' time of day bridges the failover in that case alone. Its skew, the reason for rejecting it above, can shorten only a span in which the source was frozen or leapt. |

At c7a7e65, one of 80,808 is off. With compression on, at 0488e72, three of 81,469 are. Six were traced in all:

| how many | cause | left because |
| ---: | --- | --- |
| 4 | The guest died later and was booted again. Its pause had been logged rightly, and was lost, probably when files left the dead VM out. | a VM that leaves the inventory keeps no figures |
| 1 | The source was cut off from its pause until it lost power. | no scheduler ever knew the figure |
| 1 | Seed 8909, 458 ms for 236. One cut held up the confirmation, which lengthens the hosts' reading. A second held up the report of the resume, which lengthens the leader's. | A third reading, from the destination's last report before the stop (31db5c7), mended this seed. It also gave 0 for the pauses of three others, for a reason that was not found, and was taken out. |

## A source's agent that dies

The outside check found 2.3 throttle seconds in a report for a true 10.4: the first attempt's source was killed, and its new agent knows nothing of that attempt.
The leader does, so the record of the new incarnation now carries the costs that it had heard, and charges them with the abort. If the leader has changed too, they are still lost.

## What a report cannot time

- Links are logged every 5 s from agents' reports, which lag, so one step can read a few percent over the budget. A
  change of leader leaves a gap of one step.
- An aborted attempt's bytes are those of its source's last report. If that agent and the leader are both lost, the
  attempt's bytes and throttle are those last logged, about a second earlier.
- A pause is not timed if the source's agent dies during it or its host is declared off before it has reported, if the
  destination's dies before it has reported the resume, or if the guest itself dies.
- Pauses and throttles are timed by two clocks, so a late message, a failover or a leap of one clock does not lengthen
  them. Where the readings leave a pause in doubt by over 50 ms and 5%, or only a change of leader says that a clock
  leapt, the row gives a lower bound. A pause is too long if a source's clock leaps while it is out of touch.
