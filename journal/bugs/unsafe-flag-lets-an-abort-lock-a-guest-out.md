# A failed move locked a guest out of a store that libvirt did not know as shared

**Found by** a model-run test under system libvirt. An earlier trial had missed it, on a file system in which libvirt counts a file's users.

**Cause.** Any disk in a disk folder turned off libvirt's check of shared storage for the whole guest. The destination's libvirt then gave the image back to root as it ended its copy.

**Fix.** Both agents check that their libvirt knows each disk file that is not copied as shared, unless it changes no owners. The refusal names `shared_filesystems`.
A later test added that line and did not restart libvirt, so it counts only if the file is older than the daemon.

**Test.** `SharedFilesTest.libvirtMustKnowThatADiskWhichStaysIsShared`.

**Cost.** Such a store needs that line on each host. `survey` does not foresee it for a disk in a store's folder, since the agent does not know whether that will be copied.
