# Status said "Stalled" for a moment while migrations went on

**Fixed. Found by** a black-box check on real guests, 0.5 s after a `move` had reversed a VM.

**Cause.** Status took any moment with a warning and no forecast for a stall. By reading, a command can leave the forecast missing for a moment, and the warning may be about something else.
The `TROUBLE` event already waited 10 s for that reason.

**Fix.** Status and its metric report a stall only once that event has been logged. Until then there is no forecast, and the headline is not green. A real stall is therefore named 10 s later than before.

**Test.** `HeadlineTest.aMissingForecastIsNeitherStalledNorGreenUntilItHasLasted`. It makes the forecast go missing by starving the agents. The moment after a command was not reproduced.
