# One guest's local disk server blocked every drain

**Found by** a model-run test of the fixes for safe racks.

**How it showed.** The server ran in a container, or had bound a relative path, or its host lacked `ss`. The drain of an empty host in another hall was blocked, and `survey` named no problem.

**Cause.** `Proxies` looked for the socket by the path that its server had bound. A disk that could not be followed then counted against every host. It came in with [the fix for servers with no agent](server-with-no-agent-leaves-rack-safe.md).

**Fix.** A socket is known by its file's inode. A server that still cannot be followed holds up only racks, and the drains of racks and halls. `survey` names it.

**Test.** `ProxiesTest.aSocketIsKnownByItsFileWhateverPathItsServerBound` and `ServedDisksTest.aLocalServerThatCannotBeFollowedHoldsUpNoDrainOfAHost`. The case without `ss` was not run again.

**Cost.** Without `ss` the racks stay unknown. A single host's drain no longer waits for such a server, though it could be a proxy to that host.
