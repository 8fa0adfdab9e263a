# A guest's clock was not always set forward after its pause

**Fixed in part. Found by** a long check on real guests, once. That case was never traced.

**Likely cause.** The agent asked the guest agent only once, just after the resume. If that was silent, or answered more slowly than the pause had lasted, the clock stayed behind.

**Fix.** It asks again every 250 ms for up to 10 s, until it gets an answer within 100 ms. It logs a warning if none comes. This follows the resume, so it costs the pause nothing.

**Test.** `GuestClockTest`.

**What is left.** A guest with no guest agent keeps its lag. No clock has been measured under KVM.
