# A program's failure erased an operator's pause

**Found by** a model-run test of the commands. The operator paused a rolling drain while its program ran. The program failed, and the
repeated command resumed the drain and took the next host out.

**Cause.** A drain had one reason for its pause. The failure overwrote it, and the repeat took the pause for its own by its words.

**Fix.** A drain has one pause for each owner (`DrainPauses`). A failure's is lifted by giving that host back, so the command never sends
`resume`. No program starts under another owner's pause.

**Tests.** In `HostDrainsTest`, `aProgramThatPassesLiftsOnlyThePauseOfItsOwnFailure` and `noProgramStartsUnderTheOperatorsPause`.
