import os
import time

from lab import CONTROL, TWO, fault, main, until, vm

HOW, FOR_S = os.environ.get("HOW", "kill"), 25


def play(lab):
    # The control has the same fault, but in mid-copy. HOW=pause freezes the agent instead.
    faults = [fault(2, HOW, "agent:a-1", FOR_S, "" if CONTROL else "stopped")]
    site = lab.site("site", TWO, [vm("db", "a-1", 4, dirty_mb_s=50)], lab={"faults": faults}, max_downtime_ms=1000)
    lab.up(site)
    lab.cli("evacuate", site)
    until(lambda: lab.evidence("launcher", "FaultBegan"), 60, "the fault begins")
    lab.say(f"{HOW} of the agent of a-1, for {FOR_S} s; its host, its hypervisor and all schedulers stay up")
    time.sleep(15)
    state = lab.vm("db")
    lab.say(f"status: db is {state['state']} on {state['host']}: {state['reason']}")
    until(lambda: lab.where()["db"] == "b-1", 90, "db has moved")
    lab.story("db")
    longest = max(resume["atS"] - stop["atS"] for stop, resume in lab.pauses("db"))
    return longest > 10, f"db's longest pause was {longest:.2f} s, against a limit of 1 s"


main(play)
