"""A leader with a wrong clock accepts `drain --start`, and starts the drain at once."""
import time

from lab import CONTROL, fault, main, until, vm
from steps import start, waves


def play(lab):
    jump = [] if CONTROL else [fault(1, "clock-jump", "leader", 0, "", 7200)]
    site = start(lab, [vm("web", "a-1", 0.25)], lab={"faults": jump})
    # The lab's faults count from an evacuation. This one is of an empty host.
    waves(lab, "evacuate", site, "--host", "a-3", "--anyway")
    waves(lab, "drain", "--end", "evacuation")
    if not CONTROL:
        until(
            lambda: lab.status()["epoch_ms"] / 1e3 - time.time() > 7000, 30, "the leader's clock is 2 hours ahead", 0.3
        )
        waves(lab, "schedule", "--start", "+1h", ok=None)
    if waves(lab, "drain", "--host", "a-1", "--start", "+1h", ok=(0, 2)).returncode:
        return False, "the drain was refused"
    moved = until(lambda: lab.where()["web"] != "a-1", 15, every_s=0.3)
    waves(lab, "drains")
    return moved, f"seconds after a drain was scheduled for an hour later, web runs on {lab.where()['web']}"


main(play)
