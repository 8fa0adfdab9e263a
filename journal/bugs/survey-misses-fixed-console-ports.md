# `survey` passed two guests with one fixed VNC port for one host

**Found by** a model-run test. Two guests on different hosts had VNC at port 5911. The survey said "Fits", and the second guest failed three times with "Failed to reserve port 5911".
`disks-of-one-name-are-said-to-fit` is the same mistake with a file's name.

**Cause.** A survey asked each destination about each guest alone. Nothing compared two guests, and things that differ for every guest, such as its name, were never asked about.

**Fix.** Each agent lists what its running guests *claim* on any host, and what else is *held* on its own. The leader joins the lists (`HostClaims`).
Two VMs with one claim are rivals: a placement constraint keeps them apart, and `Rivals` checks that again at each admission. A held thing bars its host, like any other misfit.
A new kind of exclusive thing costs one line in `Claims` or `DiskNames`.

| weighed | why not |
| --- | --- |
| a question to each destination for each claim | Names and UUIDs differ for every guest, so 9,000 guests and 300 hosts would make over five million questions. The lists grow only with guests plus hosts. |
| a `dedicated` amount of 1 for each claim | Every host would carry every contested name, and the planner copies those maps at each trial. |
| a spread group for each claim | A VM has one spread group, and many claims. |
| give the arriving guest another port | Whoever fixed the port has clients that dial it. |

A resident's claim is a rival's, and not held, because a rolling drain may move that resident first.

**Two traps.** An arriving QEMU listens at the guest's own port, and an evacuation starts a check just as its first moves begin. So what a host holds does not count against a VM that had
an attempt or a booking there at the check's start or after the answers came. And an agent of 7eb84657 fails a whole question if it cannot read one need, so each need now has a format,
and a host is asked only what it can read. Such a host lists no claims, and the survey names it.

**Tests.** `FitCheckTest`, `RefusingHostsTest.guestsThatClaimOnePort...`, `ClaimsTest`, `DiskNamesTest` and `LibvirtFitIT.aSurveyFindsTheNamesPortsAndFilesThatADestinationHasTaken`.

**Cost.** While any guests are rivals, the leader asks again every 30 s. Ports are compared by number, so two serial ports at different addresses are kept apart needlessly.
