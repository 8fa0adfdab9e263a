# One untimed pause hid a VM's timed ones, and a dead guest's pause ran on

**Found by** the outside check's `report-costs`, in the scenario `ruled`: two rows had no `pause_ms`, though pauses of
506 and 976 ms had been timed. `bench/faults` showed the second: 10 of 8,133 pauses were off in seeds 1 to 1,000, such as
9.8 s for 76 ms in seed 301.

**Cause.** An attempt whose source's agent died may have stopped its guest unseen, so the longest pause is unknown. The
report then dropped all that it did know, and the page's longest pause left that VM out in silence. And a source whose
stopped copy had died took its release for a resume, and counted the pause until then.

**Fix.** The cell stays empty, and `unmeasured` gives the longest timed pause as a lower bound, as does `least_pause_s` in
the API. The page's figure says when it covers only those timed. A pause that ends in the guest's death is not timed.

**The check.** `report-costs` read an empty cell as 0. It now reads the row's bound there, and holds it to the same
limits. An empty cell with no bound still counts as 0.

**Test.** `TrueReportTest.aPauseThatWasNotTimedLeavesTheOthersAsABound` and `aGuestThatDiesStoppedHasNoTimedPause`.

**Cost.** A field in the API.
