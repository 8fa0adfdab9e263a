# A source that rebooted in a copy never booted that guest again

**Found by** killing a source's services and guests, with `resume_guests_state_on_host_boot` on. The other guests came back. This one
stayed shut off, and Nova called it `ACTIVE`.

**Cause.** Nova tries once, at its start. The driver rightly refused, since the attempt had no outcome yet, and then forgot it.

**Fix.** The driver boots the guest once the offer is withdrawn, before the rollback lets a tenant act. A boot that failed left no
domain, on which the rollback failed for ever. It now goes on without one.

**Test.** `checks/nova source-reboot`. The failed boot was seen and mended on a real cloud, and has no test.
