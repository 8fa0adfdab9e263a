# `import rvtools` made one group of rules whose names share a part

**Fixed. Found by** a model-run test of the fix for [a lost rule](rule-in-lists-alone-is-lost.md). Rules named `web, east` and
`db, east` were read as three, and the two VMs shared the spread group `east`. A hall then did not fit, and nothing said why.

**Cause.** RVTools joins the names of a VM's rules with commas and quotes none, so the export is the same for both readings.

**Fix.** The import keeps its guess, which breaks no rule. It prints each cell that it split on a guess, with the option
that corrects it. `--rule NAME` says that a name has commas. That also serves a VM with rules of several kinds, whose cells were
refused because they did not pair up. A `--rule` that matches no cell is refused, so that a slip is not taken for a correction.

Also weighed: to refuse every such export until each cell is settled. Lists of several rules are the usual meaning, so most
operators would have had to confirm what was already right.

**Test.** `ImportCommandTest.aNameWithACommaMayStandAmongRulesOfOtherKinds`.

## The guess became a question

A note on standard error did not stop a script, which went on with the wrong groups and exit status 0. The import now refuses an export in which
a cell can be read both ways and the readings group VMs differently. It lists each such cell once. `--rule NAME` settles one name, and
`--split-rules` confirms all remaining commas at once, so an operator with hundreds of true lists answers only once.

A cell that shares no part with another still needs no answer, since both readings give the same group. Neither does a cell with one kind for each name.
The same look found a silent guess that had no note at all: a cell that held one name from `--rule` had the rest split unasked.

The OpenStack import's other assumption, that root disks are on shared storage, is a documented default with a note and an option, and a cluster's survey replaces it with what the agents list.

**Tests.** `ImportCommandTest.namesThatMayBeOneRuleOrSeveralAreRefusedUntilTheOperatorChooses` and `oneConfirmedNameDoesNotSettleTheRestOfItsCell`. They replace an expected
failure that asked for the right groups with no answer from the operator, which the export cannot give.
