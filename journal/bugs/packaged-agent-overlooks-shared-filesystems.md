# The packaged agent overlooked `shared_filesystems`

Fixed. Under a root daemon, a destination refused guests whose files were in a folder that its `qemu.conf` declared shared.
Debian lets only root read that file. The agent has `CAP_DAC_READ_SEARCH`, but it first asked `Files.isReadable`, and `access(2)`
leaves out the capabilities of a user who is not root. The first guess, that the file was read only at the start, was wrong.

The agent now opens the file, and takes a refusal for the answer. A test in the JVM cannot show the difference, since it needs that user and that capability.
