# Nova's cache deleted the backing file of an image that was set aside

**Found by** a model's reading, and then staged on a real cloud with the cache's ages set to 0. As Nova is shipped, the image is unreadable after a day.

**Cause.** Nova keeps only the cached images of its own servers on the host.

**Fix.** Before each removal, the driver reads the backing files of the images that are set aside. For that it gives the agent's hidden folder their common group.

**Cost.** One `qemu-img info` for each such image and unused cached file, at each sweep.

**Test.** `checks/nova --local image-cache`.
