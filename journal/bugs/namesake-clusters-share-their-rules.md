# `import rvtools` merged the rules of two clusters with one name

**Found by** a model-run test of the files and imports. Two clusters `Prod` in two data centres gave one spread group,
and "Does not fit".

**Cause.** A rule was named by its cluster alone.

**Fix.** `ClusterRules` puts the vCenter and data centre first where cluster names repeat, so other sites keep their
names. A lead of the same kind is fixed too: one kind before several rule names is split if a part is a rule by itself.

**Test.** `ImportCommandTest.namesakeClustersKeepTheirOwnRules` and `oneKindOfRuleMayStandForSeveralNames`.

**Cost.** None.
