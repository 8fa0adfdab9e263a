# Overload stops the night

**Open in part. Found by** `bench/lab-night` on machines whose processors were stolen. Nothing landed for 16 to 45 s ([the trace](../admission-window.md)).

**Cause.** A log that turns slow shuts the stop gate until that counts as usual, and the open moves go on copying meanwhile.

**Tried.** 99 VMs of `kestrel-real` with `--shrink 32 --scale 512`, on four full cores. In all but the first run of each row, six busy loops joined them in mid-night.

| design | night, s | longest pause, ms | aborts |
| --- | --- | --- | --- |
| as it is | 28; 30; 33 | 250; 406; 252 | 2; 4; 5 |
| moves beyond the admission window get no rate | 27; 33; 36 | 182; 238; 299 | 6; 4; 5 |
| all streams rest for each switchover, as on fewer than four cores | 30; 36 | 167; 182 | 1; 1 |

No run stopped for more than its first seconds, since the window had let only 12 to 29 moves open. So parking had next to nothing to park, and was not kept. Resting shortens pauses,
but only where agents share the schedulers' cores. Elsewhere it would idle the links for nothing. To open the gate sooner would trade the stall for pauses past their limits, which is worse.

**Test.** `StopGateNightTest.aLogThatTurnsRatherSlowDoesNotStopTheNight` passes since a log that is [slow but steady](../steadily-slow-log.md) is used at once. One whose commits vary widely, as on stolen processors, is still waited for.
