# A blocked guest of a drain was advised to `waves move`

Fixed. `ImmovableGuestsTest` shows it.

The leader's impediments advise `waves move VM` to try again. For a VM that only a drain wanted, that sent it to the evacuation's
hall, or was refused on a site with no `evacuate`. `VmRows` now turns the advice into that of the VM's own drain. The leader's
snapshot of impediments was the other place for it, but that is not renewed when a drain takes its next host.
