# The VMs of a host that crashed were taken for deleted

**Fixed.** In a lab a host lost power and came back three seconds later, with no `resolve`. Its new agent listed no guests, so its VM was
`GONE` like one that a tenant had ended. Two minutes later it left status, and the verdict was a green "Done".

An agent's restart now marks its host's VMs as `unwatched`, until the new agent lists them. One that it lacks is lost, and stays in status
until it runs again or `resolve --gone` is given. The cost is one more record for each restart, and that word for a VM that its tenant
did delete while the agent was down.

A time limit after the restart, as after a switchover, would need no record. It was not taken: a hypervisor that is slow to answer
after a boot would outlast it.
