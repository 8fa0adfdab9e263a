"""On a slow link, a calm guest with several channels is stopped and resumed again and again."""

from channels_rig import CONTROL, MIB, Rig, isolate, say, until, verdict

isolate()
rig = Rig(links=[0.03], mtu=1500, stream_gbps=10 if CONTROL else 80, max_downtime_ms=300)
guest = rig.guest("vm", mib=16, mb_s=0.4, hot_mib=1)
rig.serve()
rig.waves("drain", "--host", "a1", "--to", "hall-b", check=True)


def given_up():
    """How often the guest has been stopped, and then resumed at its source."""
    return sum(runs for _, runs in guest.copies[0].events) - 1


until(lambda: guest.is_settled_in("b") or rig.vm("vm").get("state") == "BLOCKED" or given_up() >= 5, 180, 0.5)
say(
    "on %s; attempts with %s channels; pauses of %s ms; %d MiB sent for a guest of 16"
    % (guest.host(), rig.channels(), [round(1000 * s) for _, s in guest.pauses()[0]], rig.links[0].counters()[0] // MIB)
)
for line in rig.events("abort"):
    say(line.partition("event=")[2])
if given_up() >= 3:
    verdict(1, "with no fault, %d switchovers were begun and given up" % given_up())
if not guest.is_settled_in("b"):
    verdict(1, "a guest that one channel moves at once has not moved: " + rig.waves("why", "vm").text)
verdict(0, "it moved")
