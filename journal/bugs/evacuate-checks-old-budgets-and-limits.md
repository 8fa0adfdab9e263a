# New files were judged by the last survey's budgets and limits

**Found by** a model-run test of the command line and the API. With `migration_share` lowered to 0.02, `evacuate` said
"Fits".

**Cause.** `Preview` took every budget and limit in status as if a command had set it.

**Fix.** The API says which a command set, in `given_budget_bytes_per_s` and `terms`. Only those outrank the files.

**Test.** `OperatorIT.newFilesOutrankOldBudgetsAndLimitsButNotACommands`.

**Cost.** Two fields in the API. `terms` is null for most VMs.
