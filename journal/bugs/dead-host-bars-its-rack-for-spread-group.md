# A dead destination barred its rack to a spread group

Found by a model-run test of requests and later files. The group's last VM waited for ever.

**Cause.** An aborted copy counted as a member in that rack until its host settled it, which a dead host never does.

**Fix.** A copy that can only be dropped no longer counts for spreading once its agent has been lost.

**Test.** `LaterFilesTest.aDeadDestinationDoesNotBarItsRackToASpreadGroup`.

**Cost.** A leftover that never runs may briefly share a rack with a mate. It is a rule of log format 3.
