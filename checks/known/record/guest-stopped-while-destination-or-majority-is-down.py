"""A guest stays stopped while its destination, or the majority of the schedulers, is down."""
import os
import time

from lab import CONTROL, TWO, fault, main, until, vm

CASE, FOR_S = os.environ.get("CASE", "hypervisor"), 25
# The fault, and the step of the switchover at which it strikes. The control has it strike in mid-copy.
ACTION, TARGET, STEP = {
    "destination": ("cut-in", "agent:b-1", "received"),
    "majority": ("kill", "all-schedulers", "received"),
    "source-cut": ("cut", "agent:a-1", "resume"),
    "hypervisor": ("kill-hypervisor", "busy-destination", "resume"),
}[CASE]


def play(lab):
    faults = [fault(2, ACTION, TARGET, 0 if CASE == "hypervisor" else FOR_S, "" if CONTROL else STEP)]
    site = lab.site("site", TWO, [vm("db", "a-1", 4, dirty_mb_s=50)], lab={"faults": faults}, max_downtime_ms=1000)
    lab.up(site)
    lab.cli("evacuate", site)
    until(lambda: lab.evidence("launcher", "FaultBegan"), 60, "the fault begins")
    lab.say(f"{ACTION} {TARGET}")
    until(lambda: lab.where()["db"] == "b-1", 70)
    lab.story("db")
    state = lab.vm("db")
    lab.say(f"status: db is {state['state']} on {state['host']}: {state['reason']}")
    longest = max((resume["atS"] if resume else time.time()) - stop["atS"] for stop, resume in lab.pauses("db"))
    return longest > 10, f"db ran nowhere for {longest:.2f} s, against a limit of 1 s"


main(play)
