# A late rollback deleted the disk of a server that ran on a neighbour

**Found by** a model-run test of the connectors, on a real cloud with one store for each hall.

**How it showed.** A destination lost power in the copy, and the server landed on another host of that hall. At its boot the first one deleted the server's folder.

**Cause.** Nova's rollback waits in the destination's queue, and deletes by the server's name. The driver asked only whether the server had come to this host since.

**Fix.** Nova's rollback no longer touches the folder. The driver removes it if it has the mark of that very migration, or if the server has not moved on at all. Every other
arrival makes a new folder or takes the mark away. No lock reaches a neighbour, so the driver renames the folder, looks again, and puts it back if the answer has changed.

A model-run reading then found the same mistake in a preparation that stalls: it removed "Nova's empty image" by its name, and the first fix would also have marked the neighbour's folder as its own.
It now opens the folder, sees that the server has not moved on, and works only through that descriptor.

The records alone would be sound too. But with local disks they would leave a folder on every destination that was down, which costs the next move there an attempt.

**Tests.** `checks/nova neighbours-rollback neighbours-preparation`, and `--local late-rollback` for the folder that must go. `stalled-rollback` now waits for the driver's line in the log, since Nova's is no longer written.
The case's script exited with 0 on the first fix.

**Cost.** An empty file in the folder of each server whose disks have moved.
