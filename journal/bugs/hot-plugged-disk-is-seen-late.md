# A disk that was plugged in from a safe rack was seen up to 20 s late

**Cause.** A read of the racks has only their own hosts list afresh. The guest with the new disk is on another host, which lists every 20 s.

**Fix.** Every 2 s an agent compares the disks of each running guest that is not moving with its last listing, and lists again if they differ. `waves racks`, on which power is cut, also has those hosts list afresh, stopped guests included. So do a drain's first finding that a host is empty, and each start of its program.

**Left open at first:** status, the page, the metrics, events and a drain's later answers lag by up to 3 s, for the first reason below. So does `waves racks` for a host with a move open, whose pause a listing could lengthen, and
above 2,000 occupied hosts. No read can cover a silent host, or the moment after its answer.

| option | why not |
| --- | --- |
| Have every host list for each read | It would be exact, but the page and the metrics read all night, and each read would ask every guest of both halls. |
| Wait for an event | QEMU announces a device's removal, and not its arrival. |
| Watch the connections into the rack | A file on a share that is already mounted opens none. |

**Test.** `DiskServersTest`, and `ServedDisksTest.aDiskThatWasJustPluggedIn…`. `noHostIsFirstCalledEmpty…` and the next cover drains.

**Fixed since** for stores and for hosts that accept disk connections, by [fresh evidence from every host](../fresh-evidence.md), with moves open and at any size (`ServedDisksTest.andForStatus`).
Any other host now lists who is connected to its servers, and counts as a disk server while that is a host of the fleet (`ServedDisksTest.aHostThatASilentHostIsConnectedTo…`).
The third option above was rejected for shares, but their servers have a usual port. Counting every client would take in monitoring, and so every host.
The cost is that a silent host holds up the drain of a host that other hosts are connected to, such as one that runs a scheduler.
