# `survey` does not foresee a definition that a destination will refuse

**Open.** Found by a reading of the libvirt driver.

**How it shows.** A guest whose definition reaches into its host passes `survey`. Its first attempt then fails before any copy,
and `why` gives the line that would allow it.

**Why it stays.** The verdict rests on each destination's mounts and its own list of what is allowed. A survey would have to
send every definition to the destinations, as it does each kind of CPU. That was not built.

**Test.** `LibvirtDriverIT.aSurveyForeseesADefinitionThatIsRefused`, expected to fail.
