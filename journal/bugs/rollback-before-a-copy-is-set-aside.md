# Nova's rollback does not delete a copy that has run

**Suspected from** reading. After a revert the source gives the offer back without waiting for the destination, and Nova's rollback then deletes the
guest's folder there. The destination's agent may not yet have set its copy aside.

**That guess was wrong.** The guest's name for the copy is a second hard link. The first is in `.waves`, which Nova leaves alone, and that is the one
which the agent sets aside. The product was not changed.

**Test.** `DiskMovesContract` has a guest write at its destination, deletes the folder as Nova would, and then reverts. The write is found in the image
that is set aside, under both drivers. `checks/nova --local revert` makes a revert on a real cloud, with a copy that has not run.
