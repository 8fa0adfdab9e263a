# A look that failed or hung listed no forwards

**Found by** a model-run reading, and shown in the simulator.

**How it showed.** A host whose agent could not run `ss`, or was of an earlier release, passed for the server of the disks that it forwards. The real server's rack was safe.

**Cause.** An empty list meant both "none" and "unknown". Nobody read the exit status of `ss`.

**Fix.** A listing says that its forwards are unknown until a look has ended, after one has failed, and once one has hung for 20 s. While a guest dials such a host,
every store and host is unknown. The listing's own patience of 1 s would not do as the limit: a host whose looks take 2 s would be unknown for ever.

**Tests.** `HostForwardsTest`, and `ServedDisksTest.noRackIsSafeWhileAHostThatGuestsDialCannotTellWhatItForwards`, which fails without the fix.

**Cost.** A host that serves disks needs `ss` and an upgraded agent before any rack is safe.
