# The line that `waves why` gave did not allow a file that libvirt had yet to make

Found by a model-run test of the libvirt driver.

A guest logged its serial port to a local file. With the advised path in `libvirt-allowed` it was refused again, with
the same advice, and the refusals closed the destination to other guests.

`Places` counted a line only if its path existed. It now resolves a line as it does a guest's path: through its nearest
existing folder. The leader counted every failure to start against the destination. A refusal of one guest (its
definition, a namesake, an autostart or a saved image there) is now reported as such, and counts against that guest alone.

Tests: `DefinitionCheckTest.aRefusalNamesTheLineThatWouldAllowIt` and `ImpedimentTrackerTest`.

Cost: one field in an agent's report. A destination that lacks a shared mount refuses each guest in turn, and is not
shown as `FAILING`. `survey` still does not foresee a refusal.
