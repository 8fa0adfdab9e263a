# A stream of events that was broken off logged an error with a stack trace

**Found by** `checks/promises --scenario storm --seed 310901`, item `no-traces`. A reader had left, which is no error. No answer was wrong.

**Cause.** The server aborts such a request, so that a part cannot pass for the whole. Jetty then calls the request asynchronous, and Javalin fails as it tries to finish it.

**Fix.** The server closes the connection instead. The body still has no last chunk. It costs nothing.

**Test.** `EventsIT.aStreamThatIsBrokenOffDoesNotEndWellAndLogsNoTrace`.
