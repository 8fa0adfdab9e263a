# A flow record of a whole day was imported at 300 times its rate

**Found by** a model-run test of the operator's tools. Two records of a day each stood beside five minutes of short
ones. 100 Mbps was written as 30,210, and a note blamed a wrong clock.

**Cause.** Unusually long records were left out of the covered time, and all their bytes were counted.

**Fix.** A record of over two hours counts only the share of its bytes that fits the covered time. Shorter ones still
count whole: exporters cut flows to that length, and the cuts that end inside a capture stand for those that end after
it.

**Test.** `ImportCommandTest.aRecordOfAWholeDayCountsAtItsOwnRateInAShortCapture`.

**Cost.** A record whose duration is wrong by days now adds next to nothing.
