# Seeds that the log had forgotten stayed on their hosts, unlisted

Fixed. Three guests were seeded under libvirt, and all schedulers were wiped. `waves disks` then listed none of the three copies,
and neither `prepare --end` nor `disks --delete-all` removed them. A seed's files are named by its transfer, and only the end of
that transfer deleted them. After a whole preparation they would fill the destinations, and every disk would cross again.

An agent now knows which transfers the log has named since it joined. It lists the copies of any other as set aside, and deletes
them on that command. A new transfer of the VM takes them over, unless they were lent to an attempt, and checks them by hashes:
under 2 MiB crosses for 25 MiB of data in `DiskMovesContract`.

Deleting them at the join was the simpler choice. It would throw away hours of seeding, and a lent copy may have run.

Wiped schedulers also number attempts from 1 again. An image whose set-aside name was taken then stayed under its guest's name
at the source. It now gets a longer name (`ShelfTest`). That was found by reading.
