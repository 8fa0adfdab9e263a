"""A group on nine channels and four links is aborted with no fault, and its source's agent grows past 1 GiB."""
import subprocess
import time

from channels_rig import CONTROL, Rig, isolate, say, until, verdict

isolate()
rig = Rig(links=[0.5] * 4, stream_gbps=10 if CONTROL else 100, max_downtime_ms=3000)
guests = [rig.guest("vm%d" % i, mib=64, mb_s=1, hot_mib=2, affinity_group="g") for i in range(16)]
rig.serve()
rig.waves("evacuate", rig.site, "--anyway", check=True)
began = time.time()


def arrived():
    return all(guest.is_settled_in("b") for guest in guests)


until(lambda: arrived() or rig.events("abort"), 100, 0.5)
say(
    "after %.0f s: %s; attempts with %s channels"
    % (time.time() - began, "arrived" if arrived() else "not arrived", set(rig.channels()))
)
for host in rig.hosts.values():
    peak = next(line for line in open("/proc/%d/status" % host.agent.pid) if line.startswith("VmHWM")).split()[1]
    say("%s: at most %d MiB; %d lanes failed" % (host.name, int(peak) >> 10, host.said().count("lane failed")))
if arrived():
    verdict(0, "it moved")
aborts = rig.events("abort")
say(aborts[0].partition("event=")[2] if aborts else "no attempt has ended")
for copy in [copy for guest in guests for copy in guest.live() if not copy.events]:
    if copy.call("query-status", 1) is None and not copy.ended:
        say("a destination's QEMU does not answer. Its main thread:")
        subprocess.run("timeout 0.5 strace -p %d 2>&1 | head -n 5" % copy.pid, shell=True)
if aborts and all(guest.pauses(began)[0] for guest in guests) and until(arrived, 100):
    verdict(0, "it moved, after a switchover that took too long")
verdict(1, "with no fault, the group's pre-copy failed or never ended")
