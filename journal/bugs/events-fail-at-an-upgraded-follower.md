# An upgraded follower answered every read of events with 500

**Found by** a model-run test of the operator's tools, while a leader of f16facc3 still led.

**Cause.** The follower asks the leader for its last event, and that release gives an index with no cursor.

**Fix.** The index serves as the cursor then.

**Test.** `LastEventTest`.
