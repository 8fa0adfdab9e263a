# A link lost its budget with its name

Found by a model-run test of requests and later files. Files mended the name of a link with a budget of 0, and a VM
crossed.

**Cause.** Budgets go by name, and nothing looked for one whose link had gone.

**Fix.** Files that lack a link with a budget and add another are refused. The budget of a link that is no longer listed
can be reset.

**Test.** `LaterFilesTest.aLinkWithABudgetIsNotRenamed`.

**Cost.** A rename takes a reset and a new budget. It is a rule of log format 3.
