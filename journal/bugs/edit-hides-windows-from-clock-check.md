# After a survey, windows could count from a wrong clock

**Found by** reading every use of a command's inventory, once later files were logged as an edit.

**How it showed.** With 1,000 VMs or more, an `evacuate` of files that had been surveyed was accepted by a leader whose clock was wrong, though
the files had windows that count from the acknowledgement.

**Cause.** `WallClockCheck` looked for such windows in the command's rows alone. An edit has only the rows that differ.

**Fix.** The ledger's rows count too. Files that drop the last such window are therefore checked once more than they need, which costs a round
trip to seven agents. Handing the leader the edit would be exact, but would add a parameter to every command for that one case.

**Test.** `WrongClockTest.surveyedWindowsCountThoughTheCommandLacksTheirRows`.
