# A guest that the deputy resumed kept a clock that was behind

**Found by** a model-run test that froze a libvirt source's agent after the stop. The clock stayed about 4 s behind.

**Cause.** The clock is set on a thread of its own. The deputy closed its connections and exited as soon as the guest ran.

**Fix.** Closing an attachment first gives such steps up to 3 s (`Attachment.runErrand`).

**Test.** `LibvirtDriverIT.aGuestWithAGuestAgentIsGivenTheTimeThatItLost` now closes the source straight after its resume.

**Cost.** If a guest agent does not answer, the deputy lasts 3 s longer, and a new agent waits for it.
