# A second survey measured nothing

**Found by** a model-run test of the operator's tools. It gave 5 MB/s for a guest that had written 2,000 for 25 s.

**Cause.** Nothing told the sampler of a survey, and the command ended once every guest had ever been measured.

**Fix.** A survey has every guest sampled again, and waits for that. The old figures serve the planner meanwhile. It
does not wait for a guest that is throttled or out of reach.

**Test.** `TrueStatusTest.aSecondSurveySamplesEveryGuestAgain`.

**Cost.** A repeated survey takes about a second longer, or ten where a guest has grown busier.
