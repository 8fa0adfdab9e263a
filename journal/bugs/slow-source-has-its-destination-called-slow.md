# A slow source had its destination called slow

**Found by** a model-run test of slow hosts, and repeated in a lab with one source and one destination. The source had a quarter of its speed. Status named the destination from 11 s on. The simulator names the right one.

**Cause.** A lane put down to late answers all that it forwent while a frame was unanswered, though it had nothing more to send.

**Fix.** It does so only while a full frame is ready, or its destination is backed up. The same lab then named the source. It costs nothing, but a source whose own port is slow still looks like a slow destination.

**Test.** `PacerTest.lateAnswersAreBlamedOnly…`. A real stream into a stalled link still blamed its answers. That trial depends on timing, and is not kept. Three earlier forms of it failed, two of them also without the fix, since their allowance did not cover the round trip or their lane had yet to open.
