# A server's deleted image was copied over SSH, outside the link's budget

**Found by** a model-run test of shut-off servers under Nova. The hosts sent each other 832 Mbps on a budget of 40.

**Cause.** When Glance lacks an image, Nova's preparation copies it from the source with `scp`. The driver let it.

**Fix.** For a request of `waves`, the driver takes that fallback away. A running server moves without the image, since the agents flatten its disk.
A shut-off server that needs the image is refused before the commit, and so is any server whose kernel or ramdisk is gone. `waves why` gives the reason and the way on.

**A wrong guess.** The first fix let a shut-off server go on too, in the belief that its disk would be flattened. But its overlay is seeded byte for byte before Nova is asked,
so the destination refused it four times for want of the backing file. Flattening it would need the source to know, before the seed, that Glance has lost the image.

**Cost.** Such a shut-off server used to move where the hosts allow SSH. It must now be started, or migrated with Nova.

**Test.** `checks/nova --local deleted-image`.
