# Nova's own folder blocks every local disk

**Symptom.** Under Nova with local disks, every server was blocked: "the agent of c1 may not write its disk folder /var/lib/nova/instances".

**Cause.** 7c31c4d5 had each agent report a disk folder that it may not write. The driver leaves the folder of instances to Nova, and opens only its `.waves`
and each server's subfolder to the agent. CI runs `checks/nova` on a shared folder, so nothing showed it.

**Fix.** The agent reports the nearest folder that exists of its own hidden one, `.waves` and the disk folder. It still tries each image's own folder before a copy.

**Test.** Any part of `checks/nova --local` that moves a server.
