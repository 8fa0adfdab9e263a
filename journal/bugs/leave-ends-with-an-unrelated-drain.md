# `waves leave` ended with an unrelated drain

**Fixed. Found by** a model-run test of the core, with no fault. One drain had a host out, and a second was to take it later. When the second was called off, the VM that had been left was moved off a host that the first called empty.

**Cause.** The decision was tied to the newest drain alone.

**Fix.** It is logged for each drain that has the host out or waiting, and lasts while any of them does.

**Test.** `ShutOffVmsTest.aDecisionOutlastsTheEndOfAnotherDrainOfItsHost`.
