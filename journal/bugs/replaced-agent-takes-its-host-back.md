# A replaced agent's unit would start it again

**Found by** a model-run reading of the manual. It was not run.

**Cause.** An agent whose host another had taken over exited with 1. Its unit restarts after any status but 2, so the two
would take the host from each other for ever.

**Fix.** It exits with 2. No test covers that.

**Cost.** The exit status changes.
