# A quieter capture's bytes were counted without its time

**Found by** a model-run test of the files and imports. An hour by day and an hour by night, with a fifth as many
records, gave 200 Mbps for 100.

**Cause.** Any stretch with under a quarter of the fullest one's stamps was put down to a wrong clock.

**Fix.** A stray stretch must also have under ten records and be short, or lie over a year away. The note says that its
bytes still count.

**Test.** `ImportCommandTest.aQuieterCaptureCountsWithItsTime`.

**Cost.** An exporter whose clock is hours off now reads as a second capture, which the note on stretches shows. No
record tells the two apart.
