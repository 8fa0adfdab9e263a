# A restart of libvirt left a shut-off guest that could start on no host

**Fixed, and never released. Found by** a model-run test of [the launch block](../launch-block.md).

**How it showed.** The source's daemon restarted in the few calls for which the block's storage pool is defined. The block and the bar then stayed for good.

**Cause.** The code took that pool for never started. A daemon that starts marks each defined pool whose folder exists as started, and then refuses to build, delete or undefine it.

**Fix.** The agent stops the pool first, which costs one call.

**Test.** `LibvirtShutOffIT.aBlockIsLiftedThoughItsPoolWasLeftStarted`.
