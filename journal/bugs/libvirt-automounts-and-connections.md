# Automounted shares could be refused, and absent guests kept their connections

Both were found by a model's reading of the libvirt driver, and neither was seen on a running cluster.

`Places` asked Java's `FileStore` for a path's file system, which takes the first mount listed at a mount point. For a
direct automount that is `autofs`, so a disk on NFS would be called local. `Mounts` now finds the mount by the file's
device number. `MountsTest` shows it on a written table; no real automount was tried.

Each VM that an agent had ever asked about kept a libvirt connection until the agent ended. One now ends when two
listings running lack its VM and nothing has used it in between. Test: `LibvirtDriverIT.theConnectionsOfAbsentGuestsAreClosed`.

Neither fix has a cost in format or availability.
