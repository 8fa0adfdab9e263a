# A disk's server that no agent knows leaves its rack safe

**Found by** reading the code.

**How it showed.** A rack is safe while it serves a disk from a machine with no agent, through a proxy on the guest's host, or at a floating
address, and no `store` says so. So it is for 3 s after a disk is plugged in.

**Cause.** Only agents and `stores` say where a server stands.

**Fix.** **Open.** Calling every rack unknown while any server is unclaimed would stop each site with a filer and no `stores`, and a store
has no address by which to claim one. Two other cases are closed: a silent host's strays are logged, and a stopped guest is watched for new
disks.

**Test.** `ServedDisksTest.noRackIsSafeWhileADisksServer…`, a known bug. For the closed cases, `EmptiedHostsTest.aSilentHostsStray…` and
`DiskServersTest`.
