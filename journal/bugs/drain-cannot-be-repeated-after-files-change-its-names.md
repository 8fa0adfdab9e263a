# An open rolling drain could not be repeated once files retired one of its hosts

**Found by** a model-run test of the operator's tools. Nothing could then run the program on the rest.

**Cause.** The names were checked against the files before the open drain was looked for.

**Fix.** A command that names what its open drain names is a repeat, whatever the files say now.

**Test.** `EmptiedHostsTest.aDrainCanBeRepeatedThoughFilesDropAHostAndIsNoSuccessWithoutIt`. **Cost.** None.
