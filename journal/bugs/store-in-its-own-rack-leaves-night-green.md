# A night was green while a store in the hall served a guest

**Fixed.** A store may have a rack to itself. Such a rack has no hosts, so it had no row among the racks, and the verdict reads only
those rows. With a guest in the other hall whose disks were on that store, `evacuate` ended with a green "Done" and exit 0.

Once the whole hall is done, such a rack now counts among those that are not safe to power off, which is a doubt. It still has no
row of its own: a rack's row is made of its hosts' rows, and a rack that is never listed is never called safe.
