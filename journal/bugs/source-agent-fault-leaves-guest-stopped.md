# A guest runs nowhere while its source's agent is dead or frozen

**Open. Found by** a model-run check of a recorded night. With the agent away for 25 s between the stop and `READY`, the
guest stood for 25 to 28 s.

**Cause.** The only timer that resumes it is in the agent.

**Left to do.** No fix has been tried. Another process may resume the guest after winning a local claim that the agent
must also win before `READY`. Model it first, since a wrong fix runs the guest twice.

**Test.** Its script in `checks/known`, expected to fail.
