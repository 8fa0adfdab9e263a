# `import rvtools` lost a rule that stood only in lists

**Found by** a review of the fix for [namesake clusters](namesake-clusters-share-their-rules.md). Two VMs under
`Anti Affinity`, with the names `r1, r2` and `r1, r3`, got two spread groups, and so could be sent to one host.

**Cause.** One kind before several names was read as one name with commas, unless a part filled a cell by itself.

**Fix.** `ClusterRules` splits the names if any different cell of the same cluster has one of the parts.

**Test.** `ImportCommandTest.aRuleThatStandsOnlyInListsStillKeepsItsVmsApart`.

**Cost.** The export cannot tell this from two rules named `web, east` and `db, east`. Those now share a group, which
asks more of a night than the cluster did, and breaks neither rule. A model-run test showed a hall that then does not fit.
The guess stays, since a lost rule is silent and this is not. The import now [names it](comma-names-share-a-group.md).
