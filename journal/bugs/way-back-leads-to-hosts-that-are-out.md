# The command that a paused drain named moved nobody back

Fixed. Emulated Linux guests on bridges left a hall by `drain --hall`, towards hosts whose bridge had no uplink. Three failed their
ping, and the drain paused with "`waves move --back g2 g4 g6` moves them back". The command was accepted, and the guests stayed cut off:
a paused drain keeps its hosts out, and it had all of that hall. The simulator's test had read the words, and never followed them.

A move back could have been let into a host that is out. But such a host may have been called empty, and be in the middle of its
reboot. So the named command now has the operator give it back: `drain --end` for a drain that the failures paused, and
`drain --skip` for one that goes on. `CanariesTest` follows the command until the guests are home.

In the same run three more guests were cut off unchecked, since nothing listened at the probed port. Only their agent's log said so.
A site that `survey --write-site` wrote has no `ips`, so all its guests would go that way, and `survey` now says that.
Status still does not count the guests that went unchecked.
