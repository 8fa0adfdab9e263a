# With small socket buffers, a frozen agent could hold up its guest

**Found by** a model-run reading of `Nbd`. `net.core.wmem_default` is the whole machine's, so the trial set the buffer of one QEMU's sockets instead, through `pidfd_getfd`.
A client asked for reads and took no reply, and QEMU was then given `stop`.

| QEMU's buffer, KiB | with 128 KiB asked for | with at most five eighths of the buffer |
| ---: | --- | --- |
| 208, the default, or 128 | answers | answers |
| 96, 64, 32 or 16 | hangs | answers |

**Cause.** The agent took the buffer to hold 128 KiB. A drain waits for a reply that QEMU cannot send.

**Fix.** It asks for no more than five eighths of its own socket's default, which is QEMU's too. From 10.1 QEMU sets a larger one, if `wmem_max` allows it; that was not run.

**Test.** `SeedHazardsIT.noMoreIsAskedForThanASmallSocketHolds`.

**Cost.** None with the default. A host with smaller buffers reads in smaller pieces.
