"""A source's agent dies while its guest is stopped, and later the leader dies.

The agent's deputy would resume the guest, so it is frozen first.
"""
import os
import re
import signal
import time
from pathlib import Path

from lab import CONTROL, TWO, SetUp, fault, main, until, vm


def longest_stop_s(lab):
    found = re.search(r"^waves_longest_stop_seconds (\S+)", lab.http(lab.leader(), "/metrics")[1], re.MULTILINE)
    return float(found[1]) if found else 0


def deputies(agent):
    children = [pid for listed in Path(f"/proc/{agent}/task").glob("*/children") for pid in listed.read_text().split()]
    return [int(pid) for pid in children if b"\0deputy\0" in Path(f"/proc/{pid}/cmdline").read_bytes()]


def play(lab):
    faults = [fault(0, "kill", "agent:a-1", 600, "stopped")]
    site = lab.site("site", TWO, [vm("web", "a-1", 4)], lab={"faults": faults})
    lab.up(site)
    deputy = until(lambda: deputies(lab.pid("a-1")), 10, "the agent has a deputy")[0]
    os.kill(deputy, signal.SIGSTOP)
    try:
        lab.cli("evacuate", site, "--anyway")
        until(lambda: longest_stop_s(lab) > 5, 100, "a guest is left stopped", 0.5)
        if not CONTROL:
            lab.kill(lab.leader())
        time.sleep(15)
        listed, stop_s = [each["vm"] for each in lab.status()["stopped"]], longest_stop_s(lab)
        if lab.pauses("web")[-1][1]:
            raise SetUp("web runs again")
        return listed != ["web"] or stop_s <= 5, f"status lists {listed} as stopped, and the metric is {stop_s:.0f} s"
    finally:
        os.kill(deputy, signal.SIGCONT)


main(play)
