# An index was called made for ever

**Fixed. Found by** preparing a Linux guest on real processes, with a store in the destination's hall, and then damaging its index.
No guest was at risk, since the destination checks every block. But a plan counted on a gain that was gone, or the gain could not be had again.

| what was done | what `prepare --watch` then said | now |
| --- | --- | --- |
| the index was deleted | made, with its old share, for up to 30 minutes. A survey counted on it | a survey and a `prepare` sample each indexed guest again |
| it was cut to 1,000 bytes | made, 0%, for ever | its start records its length. That also catches the zeros that a power cut can leave, which read as a whole pass |
| its entries were replaced by noise, as a rewritten disk's would be | made, 0%, for ever | each preparation makes the indexes of a store again. The old one serves until the new one is fetched |
| the store's reads hung | nothing: the agent answered each order, so the wait had no end, and that host indexed nothing else | it fails after 30 s, and another host may try |
| the store failed, and was repaired | the old failure, with no new try. The rest between tries doubled without limit | `prepare` tries at once, and a rest is at most 10 minutes |
| a third of the guest's memory was empty | 58% to 75% of its memory is on disk, where half was | a sample counts its empty pages, and status leaves them out: 52% |

By reading: a sample taken between the fetches of two disks took the first for the whole index, and the second was never fetched. Each disk now has a file from the start.

**Not chosen.** An age limit would drop a useful index just before a night. Making an index again when its share falls would follow the noise of
samples, which is about ten points, and a new leader knows no earlier share. A checksum of the entries cannot be kept by a seed, which rewrites them in place.
