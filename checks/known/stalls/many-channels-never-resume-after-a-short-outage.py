"""A copy on six or more channels never goes on after a short outage, and is thrown away."""
import os
import time

from channels_rig import CONTROL, MIB, Rig, isolate, need, say, until, verdict

isolate()
rig = Rig(links=[1], stream_gbps=10 if CONTROL else int(os.environ.get("STREAM_GBPS", 80)), max_downtime_ms=2000)
guest, link = rig.guest("vm", mib=384, mb_s=1, hot_mib=4), rig.links[0]
rig.serve()
rig.waves("evacuate", rig.site, "--anyway", check=True)
need(lambda: link.counters()[0] > 150 * MIB, 60, "half of the copy", 0.005)
copy = guest.copies[-1]
link.drop(), time.sleep(6), link.heal()
healed_at, healed_bytes = time.time(), link.counters()[0]
say("the link is sound again. The copy has %s channels, and has sent %d MiB" % (rig.channels(), healed_bytes // MIB))

if not until(lambda: link.counters()[0] > healed_bytes + 8 * MIB, 25):
    say(
        "25 s later it has sent %d kB more. waves why:" % ((link.counters()[0] - healed_bytes) // 1000),
        rig.waves("why", "vm").text,
    )
arrived = until(lambda: guest.is_settled_in("b"), 100)
say(
    "%s %.0f s after the outage, in %d attempts and %d MiB"
    % (
        "it arrived" if arrived else "it is still at its source",
        time.time() - healed_at,
        len(rig.channels()),
        link.counters()[0] // MIB,
    )
)
for line in rig.events("abort"):
    say(line.partition("event=")[2])
if not guest.runner() or guest.check() != (0, []):
    verdict(1, "the guest is harmed")
if not copy.running:
    verdict(1, "the copy never went on over the sound link, and all that it had sent was thrown away")
verdict(0, "the copy went on")
