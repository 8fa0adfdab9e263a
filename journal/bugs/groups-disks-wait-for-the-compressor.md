# A group with busy disks never converged where compression was allowed

**Found by** `bench/faults --mixed 500`, from abb7adee on.

**How it showed.** Fifteen members shared a port of 312 MB/s and one spare core, and wrote about 150 MB/s to their disks. They were throttled for a quarter of an hour, and blocked.

**Cause.** Once throttled, a member sends little but its disk's writes, so its stream is measured as incompressible, and is reckoned to need no core. But a stream whose memory once shrank keeps its compressor on,
to find the end of such a stretch. That is worth a core to one stream. Fifteen shared that core, and their host was then measured as slow.

**Fix.** A group's member with disks stops trying once it is past round one.

| tried first | result |
| --- | --- |
| A scripted group of like members, without compression | It got through, which is why no test showed this. Allowing compression made the difference: 130 s without, and over 400 s with it. |
| Keep the throttles on for 3 s before a group is parked | One second's parking undid 20 s of copying, so it looked like the cause. The seed still failed. |
| Go on raw after three strikes, even under a throttle | The seed passed, by luck: the scripted group stayed blocked, as its compressors stayed on. |
| Stop trying at the first strike | The scripted group took 270 s, and 120 s with the fix. |

**Test.** `BusyGroupTest`.

**Cost.** Such a member whose hot memory becomes compressible again may stay raw for the rest of that attempt.
