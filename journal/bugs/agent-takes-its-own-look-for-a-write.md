# The agent took its own look at an RBD image for a write

**Fixed. Found by** `RbdMovesIT.anImageWithNoObjectMapAndNoTimes…` in a run of `.ci/run`, before any release had it. A shut-off guest's image with no object map "was written during its copy", and never moved.

**Cause.** The move trusts the time of the image's header object, which every opening for writing renews. A trial of each command on Ceph 16 showed two ways in which the agent renewed it itself:

| what the agent did | header's time |
| --- | --- |
| `rbd info`, `status`, `diff` or `lock ls` | unchanged |
| `rbd image-meta list`, to look for a persistent cache | renewed, since it opens the image as a writer |
| a read through QEMU, once the image's time of access is a minute old | renewed |

**Fix.** The agent reads the header's keys with `rados`, and opens images with `rbd_atime_update_interval` 0. No test waits the minute that the second case needs.
