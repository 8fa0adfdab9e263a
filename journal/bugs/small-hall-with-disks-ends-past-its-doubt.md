# Small halls with disks or several targets ended past their doubt

**Found by** model-drawn sites of 4 to 24 VMs, with several halls, disks, stores and dedicated resources, exact inputs and no faults.
Of 600, 29 that fitted ended later than `time_s` plus `doubt_s`, by up to 90% of their time, and two left VMs.

| cause | fix | hall in `TrueFitTest` |
| --- | --- | --- |
| The night charges headers to a disk's or store's rate, and the plan did not | The plan does too. To stop charging them would need each path's true MTU, or a store's limit could be passed | `headers-on-a-slow-store` |
| Seeds go in turn, so a slow disk, port or path idles while others fill the links | `Bottlenecks` | `slow-disk-behind-other-seeds` |
| A short preparation was taken to leave a share of each disk. It leaves whole disks | The doubt counts those whole | `preparation-leaves-whole-disks` |
| The last seed may be that of the longest move | The doubt adds that move | `last-seed-before-a-long-move` |
| With compression, a host's cores limit its seeds | They are one more limit | none of its own |
| The night's second plan dealt the halls afresh, and gave a late, large VM the thin path | It is compared with the earlier hosts wherever one VM's hall can matter | `second-plan-deals-halls-worse` |
| A disk's writes were taken to compress as its guest's memory does, so a group fitted that never converged | They count as they compress themselves | `compressed-group-writes-its-disks` |
| A throttle was counted on to slow a group's writes to disk, which together passed one port | They must fit unthrottled, as a lone guest's must | `throttled-group-writes-its-disks` |
| With no disks, a slow host idled while busier moves filled its rack or the links | The doubt covers the same worst pair, up to one and a half moves | `slow-host-starved-by-its-rack` |
| A disk's writes fitted a thin path, but not beside what the guest's memory keeps of the stream | That counts too | `disk-writer-beside-a-thin-path` |

**The doubt.** A copy waits only while something that it needs is full. So one limit ends, at worst, after its own work and the work of another
limit that it has no part in. `Bottlenecks` takes the worst such pair. Beyond twelve copies it fades with their square root, since the worst order
becomes unlikely. That is a judgement and no proof.

**Tried and dropped.** Dealing each VM to the hall in which it would end first cured one of three halls, and made another 38% longer.

**Also found.** Such plans said that chatter of "0.0 Gbps takes 31% of the room", since the disks' time was counted as lost to it
(`TrueFitTest.noChatterIsBlamedForWhatDisksTake`).

**Fresh sites** were drawn after each group of fixes. Of 400, 240, 400 and 200 in turn, 7, 1, 2 and 1 fitted and failed, and each cause is above. Of the last 200, 186 fitted, and none of those
was late or left a VM. Rarer causes surely remain.

**Cost.** The doubt of a small, unprepared hall with disks can be as long as its night, so some that would have ended in time no longer fit.
