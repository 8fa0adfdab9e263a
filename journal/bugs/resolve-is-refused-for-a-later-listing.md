# `resolve` says that a source does not answer, though it does

Found by `bench/faults`: seed 8819 of 680fd0b, as a pause that outlasted its faults by more than 5 s.

**How it showed.** A guest in doubt stayed stopped, since each `resolve` was refused with "does not answer" while another was on its way.

**Cause.** A `resolve` has every host list its guests afresh, and needs the source's answer. It was judged by the latest such request,
which a later `resolve` or `survey` may have made a moment before.

**Fix.** It is judged by its own request.

**Test.** `DoubtTest.aResolveIsNotRefusedForTheListingsThatLaterCommandsAskFor`.

**Cost.** None.
