# A rollback on shared storage left a port on the destination's switch

**Found by** the whole `checks/nova`, whose `archive` counts every switch's ports.

**How it showed.** "gave up on the end of its tap". The archived server's ports were gone. The one too many was another server's, whose move had been cancelled in the part before.
So `archive` passed when it ran alone.

**Cause.** Nova plugs the ports at the destination, and calls its rollback there only if there are files to delete.

**Fix.** The source's driver has the destination unplug them, unless the guest runs there or a later move has begun to bring it.

**Test.** `checks/nova early-restart restore-before-abort archive`, which failed before.

**Cost.** One more message for each rollback.
