# Proving that a shut-off guest's copy is current

**The problem.** No QEMU tracks a shut-off guest's writes, so its seed was trusted for as long as a stamp stayed the same. Tests found four ways to write past a stamp, and each made a guest arrive with old data while its rack was called safe.

| storage | the stamp | the write that it missed |
| --- | --- | --- |
| block device | the kernel's count of written sectors | `lvconvert --merge`, a write to the whole disk under a partition, or another host's write to a LUN |
| RBD image with no object map | the time of modification | any write by a client with `rbd_mtime_update_interval` 0, or by the kernel's client |
| file | its times | a flushed write whose times a power cut has undone |
| file | its times | a second write to a mapped page. This one was only read in Linux's source |

**The rule.** A stamp is trusted only where every write must pass it. Otherwise the content is compared.

## Files

A file's times are right within one boot, so the stamp now holds the boot's id. After a reboot the seed is checked by hashes once.
Each stream also flushes the files between their stamps and its reading, after which any write to a mapped page moves the time.

## Devices, and RBD images with no object map

| option | result |
| --- | --- |
| A better stamp, over the device-mapper table and each device beneath. | Not built. It would still miss a zvol and other hosts, and a busy neighbour on the same disk would keep the guest from ever moving. |
| Bar the guest, and then compare all of it. | Not built. The bar stops none of these writers, and the owner could not start the guest for as long as a whole device takes to read. A switchover may last 10 s. |
| Have the attempt fail, and check the seed before the next. | Not built. The check would have to be fresh, and a next attempt may wait in line for hours. |
| **Compare in the attempt, before the stop.** | Chosen. It is the first pass of a stream again, for those disks alone, so any destination understands it. |

That leaves the time from the comparison to the stop, which is long if the guest waits for its group or its window.

- For RBD it is closed. Every client that may write watches the header object, which renews that object's time. The agent's own reader does so too, so it stays open, and the time is read after it has opened and again behind the bar.
  The wait of two minutes after each write is gone. The old image is always marked as kept, since nothing watches it after the switchover.
- For a device the count still covers this host's ordinary writes. Behind the bar the device is compared again for 0.5 s, from its start, where partition tables and superblocks are.

A first version reported the comparison as data that was left to send, and sent all that differed. Small test devices moved. One of 4 GiB, with 200 MiB changed, had its attempt given up as "did not converge":
no attempt may send more than eleven times its memory, and a shut-off VM counts for next to none. A fast link could also have made it look fit to stop while the comparison still had longer to go than a switchover may last.
So the source now reports `comparing` and nothing left, and the leader defers the stop as it does for a closed window. A shut-off VM has no such limit on its bytes, and its attempt leaves more than 2 MiB of differences to the seed.
With a limit of 32 MiB, the deferred attempt took over two minutes to send its repairs on a link of 1 Gbps.

A model-run test then found that a running mate went round and round meanwhile, reached that limit, and had the comparison begin again. What mates send during a comparison no longer counts.
Holding them back would be better. It needs the plan to know the comparison's length, and to read within the hosts' disk limits, and was not tried.

**Cost.** Such a disk is read once more at both ends, in its attempt. The running members of its group are kept ready meanwhile.

**What is left.** A change from beneath, or by another host, is missed if it comes during the attempt, to a part of a device that has been compared and that the last half second does not reach. The old device is always kept.
A write that takes no lock, and comes after the last look, stays on the old disk too.
