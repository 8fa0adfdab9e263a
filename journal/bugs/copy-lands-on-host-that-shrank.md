# A copy landed on a host that had shrunk

Found by a model-run test of requests and later files. Files gave its destination less memory in mid-copy, and it
switched over.

**Cause.** Room was checked only at admission.

**Fix.** It is checked for every undecided attempt after each command, and whenever a host's guests change.

**Test.** `LaterFilesTest.aCopyEndsWhenItsDestinationTurnsOutTooSmall`.

**Cost.** All copies to an overfull host end, though some might have fitted. It is a rule of log format 3.
