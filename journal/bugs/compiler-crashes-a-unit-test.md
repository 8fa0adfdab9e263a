# The JDK's optimising compiler crashed a unit test

**Avoided, and not traced. Found by** two runs of `.ci/run` in a row. In each, one JVM of sixteen died of SIGSEGV in `Compile::final_graph_reshaping_walk`, under Temurin 25.0.3, half a minute into the simulations.

**Cause.** Both times C2 was compiling a lambda of `Leader.directives`, into which it had inlined the simulator's reflective proxies (`Tap`) several times, with the boxing of their `double` arguments. It followed a null edge of its graph. A product build of the JDK cannot replay a compilation, so the optimisation at fault is not known.

**Fix.** The tests' JVMs do not inline `Tap`, so that graph cannot arise. No scheduler runs those proxies. No test shows the crash, which depends on the moment of compiling.
