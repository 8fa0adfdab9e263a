# `import rvtools` took a custom attribute for the Cluster or Host column

**Found by** a model-run test of the files and imports. An attribute `CLUSTER` split one anti-affinity rule in two, and
one named `host` lost every VM.

**Cause.** `Table.under` kept the first of two headings that level to one key.

**Fix.** It refuses a twin of any column that is read. Before that, `RvTools` blanks twins that stand where RVTools puts
custom attributes, so an unedited export still imports.

**Test.** `ImportCommandTest.aCustomAttributeIsNotTakenForTheColumnThatItIsNamedLike` and
`twinColumnsThatTheirPlaceDoesNotTellApartAreRefused`.

**Cost.** A workbook with such a twin and reordered columns is refused.
