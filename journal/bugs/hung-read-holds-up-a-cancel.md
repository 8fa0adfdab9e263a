# A hung read at a source holds up the end of its seed or attempt

**Open. Found by** a model-run reading of QEMU's NBD server, and shown on 10.0.2 with a backing image whose reads take a day.

**Cause.** `DiskSender.end` waits for its thread, which waits for that read. The guest runs on meanwhile.

**Tried: hang up, and clear the export.** With the client gone, `block-export-del` in its hard mode left the export as `shutting-down`. `nbd-server-stop` then froze QEMU's main loop, and so
would freeze the guest. QEMU cannot cancel a request, so nothing can clear the server before the read ends.

**Not built: call it cleared, and leave the server.** A QEMU has only one, so the guest's backups would fail until some later move removed it.

**Test.** `SeedHazardsIT.aSeedEndsThoughAReadOfItHangs` is expected to fail.
