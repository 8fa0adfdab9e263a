# A libvirt guest that had just booted was blocked, or gone, for 20 s

**Found by** a model-run test, in 8 of 8 boots.

**Cause.** The agent lists its guests when their names change. libvirt gives the name while it still has the domain paused to
start it, and nothing changes when it runs.

**Fix.** A new name counts only once its start is over. If some other listing has caught it in mid-start, another
follows; without that, one boot in four was still blocked.

**Test.** `LibvirtDriverIT.aGuestIsNoticedOnlyOnceItHasStarted`, and
`HostAgentTest.aGuestThatWasListedInMidStartIsListedAgainOnce`.

**Cost.** One more call in each look, while a domain starts.
