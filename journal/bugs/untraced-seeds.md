# Seeds that fail, and are not traced

**Open. Found by** `bench/faults 70001 74000`, in which 13 seeds fail. Each may be a bug of the product or of its check.

| seed | finding |
| --- | --- |
| 72955 | `durable`: in a fifth evacuation, a VM began to move that was cancelled or never asked for |
| 73606 | `progress`: a request was dropped |
| 72874 | `one-host`: two VMs stood for 481 ms of 300, with no fault to explain it |
| 70079 | `one-host`: a VM stood for 124 ms of 100, likewise |
| 71504 | `windows`: a switchover outside its window |
| 71163 | `placement`: a VM went to a host that lacks its needs, on which its tenant had once booted it |
| 72921 | an attempt was open when the night ended |
| 70609, 71381, 71495, 72244, 72635 | `affinity`: a group was split past its limit. They resemble the open bugs of split groups |
| 70319 | the last files of the operator were refused, since a group still awaited a member |

**Test.** `UntracedSeedsTest` expects the first seven to fail. Any change to the product can shift a seed, and one that
then passes proves nothing.
