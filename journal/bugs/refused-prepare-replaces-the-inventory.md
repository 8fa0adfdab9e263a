# A refused `prepare SITE` had replaced the inventory

**Found by** a model-run test of the operator's tools. Under an id that a survey had taken, it exited with 2, which says that nothing changed. The budgets had been raised.

**Cause.** It sends the files under an id of their own, and then the command that was refused.

**Fix.** Under a taken id it sends that command first, which changes nothing. If it is refused after the files for any other cause, it says that they were taken, and exits with 1.

**Test.** `OperatorIT.aRefusedPrepareLeavesTheInventoryAlone`.

**Cost.** One more read with `--id`.
