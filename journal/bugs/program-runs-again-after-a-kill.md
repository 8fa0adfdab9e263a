# An operator's program runs again after a kill

**Open. Found by** a model-run reading of the manual, which says so of `--on-resume` and `--when-empty`.

**Cause.** A run is owed until the log has its result. If the agent or the command is killed first, its successor runs the program again.

**No fix exists.** The program's work and any note of it are two steps, and a kill can fall between them. A successor cannot tell that from a kill before the work. It must then run the program again, or leave a guest without its ports or
a host without its patch. A note on the local disk would only narrow the gap. [Two runs of `--when-empty` never overlap](../program-runs.md).

**Test.** `ResumeProgramsTest.aRunThatEndedJustBeforeItsAgent…` is expected to fail. `--when-empty` has none of its own.
