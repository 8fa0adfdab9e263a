# A published plan did not hold for VMs that the files lack

**Found by** a model-run test of the operator's tools. They landed on other hosts than were published.

**Cause.** `--like` kept only the moves of the files' own rows.

**Fix.** It goes by the site as the cluster will have it.

**Test.** `OperatorIT.aPublishedPlanAlsoHoldsForVmsThatTheFilesLack`.

**Cost.** `evacuate --anyway --like` now reads the cluster first.
