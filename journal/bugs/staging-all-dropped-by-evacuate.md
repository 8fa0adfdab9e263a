# `evacuate` dropped an earlier `staging --all`

Found by a model-run test of the command line. The group that needed it was blocked.

**Cause.** New work ended the leave of the work before it, and could not tell that from leave given ahead.

**Fix.** Leave that is given while nothing is due, or before the first `evacuate`, holds for the next `evacuate` or
`return`. Status says so, and the check before an evacuation goes by it.

**Test.** `StandingRequestsTest.stagingThatIsAllowedAheadHoldsForTheNextEvacuationAlone`.

**Cost.** `staging_ahead` in the settings and in the API's status. It is a rule of log format 3.
