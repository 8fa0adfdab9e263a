# `import openstack` made the machines being emptied their own destinations

**Found by** a model-run test of the files and imports. With servers on `cmp1.localdomain` and a hypervisor
`cmp1.dc.example`, each machine was in the site twice, and `plan` said "Fits".

**Cause.** Names matched only if one was the other plus a domain, letter for letter. Otherwise a host was invented, in
silence.

**Fix.** `HypervisorNames` matches in any letter case, and falls back on the first label unless another host name fits
that hypervisor better. RVTools' two sheets are matched in any letter case too. Every host that only its VMs name is now
listed, as are rows of `--racks` that match no host.

**Test.** `ImportCommandTest.aServersHostIsItsHypervisorUnderAnotherDomainOrLetterCase`,
`aHypervisorWithServersOfItsOwnIsNotTakenForItsNamesake` and `aVmsHostIsFoundInAnyLetterCaseAndIdleRowsOfRacksAreNamed`.

**Cost.** An unlisted host is taken for an empty listed one with the same first label. That errs towards fewer
destinations.
