# The check before evacuate missed what a new group does to its members

**Found by** a seeded comparison of that check with the log, after random commands. It disagreed in 94 of 1,500
histories. Where the files put a VM in a group with one that was due or had moved, the log made it due, and the check
planned half of the group or nothing. Where they put it with an excluded one, the log excluded it, and the check said
that it would move.

**Cause.** The check took each VM's request from status, which knows only the groups of the last files.

**Fix.** It makes a group of the new files due, or excluded, as one. 3,000 histories then agreed.

**Test.** `PreviewAgreementTest`.

**Cost.** None.
