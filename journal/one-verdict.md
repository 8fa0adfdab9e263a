# One verdict

## The problem

Four places judged an evacuation: the page's headline, the first line of `status`, the exit status of `--watch`, and the
alerts. Each had its own list of doubts, and each earlier bug had been mended by one more line in one or two of the lists. None of them
read the racks. A model-run test found these, and a lab of three hosts showed them again on f16facc3:

| steps | f16facc3 | now |
| --- | --- | --- |
| Drop an emptied host, boot a guest on it, kill its agent | the doubt vanishes within a refresh; `--watch` exits with 0 throughout | "Not confirmed", naming the host; exit 3 |
| Power off an emptied host, freeze the leader | the doubt vanishes for 4 s; `--watch` exits with 0 | "Checking" for those 4 s, in amber; exit 3 |
| `evacuate --watch` with only a header in `vms.csv` | "Done: 0 of 0", three strays that "will not be moved", and then they move | it follows the three moves, and exits with 0 |
| Boot a guest in a safe rack, and scrape at once | the rack counted in 10 scrapes of 10 | in none |

## The design

The leader works out one `Verdict` and sends it in `Status`. `Caveats` finds what is amiss, and `Judge` makes an outcome and a
tone of that. Every other place only shows it.

**The racks are the last check.** If no named doubt stands, any emptied rack that is not safe is one, with its own reasons. So a new reason
for a rack needs no new line here, and green at the end implies that every rack is safe. That is not enough by itself: files can drop a
silent host together with its rack, so such hosts are a doubt of their own.

**Not yet heard is not the same as sound.** A new leader gives agents 5 s before it calls them silent, and the old verdict counted only
the silent. Such hosts now keep the verdict open. So do hosts that are finishing a move, but only at the end: during a night some host
always is, and the page would never be green.

**A guest that is about to be found is no stray.** The view asks `Census` what it would log, and keeps the evacuation open for that.

## Options that were not taken

- **Green if and only if exit 0.** It is the simplest rule, but both halves of the exception are released behaviour. An excluded VM must
  keep the page from green, since the hall will not be empty. It must also let `--watch` exit with 0, since to exclude is the
  documented way to leave a VM on purpose. So a caveat is either a doubt or not. "Done" and exit 0 are the same thing, and green implies both.
- **To keep `state` from `DONE` while a doubt stands.** Programs wait for that state to learn that nothing more will move, and a new value
  would break the released command line. `state` stays the progress of the moves.
- **Each client works the verdict out from the status.** An older client would then miss every doubt that a later release adds.
- **`--watch` waits out a doubt.** A dead host would hang a script for ever. To exit at once would fail a night for an agent that is restarting.
  It waits for ten answers in a row.

## What it costs

- A script that powers off a safe rack and then watches the rest of the night gets 3, until those hosts are declared off. The page was
  already amber there.
- A scrape has the hosts of empty racks list their guests, as every status read already did. A leader that is cut off holds a scrape for
  5 s and not 2.
- A source that answers but cannot drop its copy keeps `--watch` waiting. Status names it.

## The page

The page had faults of the same kind: it showed something that it no longer knew.

- A refresh replaced every element that had a handler. The tooltip of the old tile stayed, and a click that began on it was lost. The same
  cause shifted each chart's tooltip by the chart's distance from the window's edge after the first refresh, which nobody had reported.
  Elements are now patched in place, handlers and all, and the tooltip is asked again after each patch.
- Its age came from the wall clock. The monotonic clock alone would not do, since it can stop while a laptop sleeps. Each step now takes the
  larger of the two.

## Tests

`VerdictTest`, `OperatorIT.theWatchTheMetricsAndTheReportShareOneVerdict`, and the last two of `PageIT`. Those for the four rows above, and for
the page, were seen to fail with their fixes taken out.
