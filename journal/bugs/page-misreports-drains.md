# The page and the saved reports misreported drains

**Found by** a model-run test of the page in Chromium.

**Cause.** The page was made for an evacuation. It took a drain with no VM left for finished, and read a drain's rows from each VM's present state.

| how it showed | fix |
| --- | --- |
| A drain that was ended after one VM of three had "1 of 1", and time to spare. | The log keeps how many VMs a drain gave up, and the first thousand with their hosts. |
| With no evacuation the page had "0 of 0", and never what only a drain moves. | The night's record carries the drains' VMs, and with no evacuation the heading counts them. |
| An ended drain vanished. | The last ten stay. |
| A drain that waited for a silent host had an end in the past, and no trouble of a drain needed attention. | It has an end only once it is over, and its troubles are notices. |
| A search missed the host to which a drain had since moved a VM. | A column, "Now on". |
| A preparation with blocked seeds was "Idle". | The verdict is "Preparing", with a caveat. The page has the forecast and the failed indexes, and the stream a `PREPARATION` event. |
| After a second `evacuate`, a rack was empty from that command's time. | The time is no longer held to the start. |
| The chart fell to zero after `cancel --all`. | Each logged point has what was cancelled then. Adding it when the page is drawn would change old points at the next `evacuate`. |
| A simulation's report named no drains. | It has them. |
| A blocked seed's reason had "the labels [no failed copy of its disks]". | A host's refusal is put in its own words. |
| An ended drain's rows showed a later drain's state and destination. | They come from that drain's own journey alone. |

No event calls a drain's host empty. It would be one more answer to withdraw, and `/v1/drains` asks the hosts afresh.

**Tests.** `PageOfDrainsIT` and `SimulationPageIT`, in Chromium.

**Cost.** Four fields and a kind of event in format 5.
