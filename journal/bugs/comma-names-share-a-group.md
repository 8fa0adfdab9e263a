# `import rvtools` made one group of rules whose names share a part

**Fixed. Found by** a model-run test of the fix for [a lost rule](rule-in-lists-alone-is-lost.md). Rules named `web, east` and
`db, east` were read as three, and the two VMs shared the spread group `east`. A hall then did not fit, and nothing said why.

**Cause.** RVTools joins the names of a VM's rules with commas and quotes none, so the export is the same for both readings.

**Fix.** The import keeps its guess, which breaks no rule. It prints each cell that it split on a guess, with the option
that corrects it. `--rule NAME` says that a name has commas. That also serves a VM with rules of several kinds, whose cells were
refused because they did not pair up. A `--rule` that matches no cell is refused, so that a slip is not taken for a correction.

Also weighed: to refuse every such export until each cell is settled. Lists of several rules are the usual meaning, so most
operators would have had to confirm what was already right.

**Tests.** `ImportCommandTest.aGuessAtNamesWithCommasIsNamedAndCanBeCorrected` and `aNameWithACommaMayStandAmong…`.
