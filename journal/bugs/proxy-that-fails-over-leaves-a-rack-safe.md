# A rack stayed safe for a minute after a proxy had turned to it

**Found by** a model-run test of the fixes for safe racks.

**How it showed.** A guest's local proxy failed over to a server in an empty rack, which was called safe for 54 s more.

**Cause.** `DiskServers` kept a disk's servers for a minute while its name was unchanged. It was a gap in [the fix for servers with no agent](server-with-no-agent-leaves-rack-safe.md), and no regression.

**Fix.** A proxy at a loopback address or a socket is followed afresh for each listing. [A lag is left](hot-plugged-disk-is-seen-late.md) of up to 20 s, or 80 s for one at its host's own address.

**Test.** `DiskServersTest.aLocalProxyIsFollowedAfreshForEachListing`.

**Cost.** Each listing of such a host runs `ss` again, and waits up to 1 s for the look-up.
