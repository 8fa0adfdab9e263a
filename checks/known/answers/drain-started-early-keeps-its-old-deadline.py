"""A scheduled drain that is started early keeps its old deadline, and is not called late."""
import time

from lab import CONTROL, main, vm
from steps import await_empty, drain, start, waves


def play(lab):
    start(lab, [vm("web", "a-1", 0.25)], evacuate=None)
    waves(lab, "budget", "north", "0")
    asked = ["drain", "--host", "a-1", "--to", "hall-b", "--within", "5s"]
    waves(lab, *asked, *["--start", "+10h"] * (not CONTROL))
    if not CONTROL and waves(lab, "drain", "--resume", "a-1", ok=(0, 2)).returncode:
        return False, "the early start was refused"
    began = time.time()
    time.sleep(15)
    waves(lab, "budget", "north", "--reset")
    await_empty(lab, "a-1", "a-1")
    took = time.time() - began
    waves(lab, "drains")
    late = drain(lab, "a-1")["late"]
    return (
        not late,
        (
            f"a drain with --within 5s emptied its host {took:.0f} s after it started, and is"
            f" {'' if late else 'not '}called late"
        ),
    )


main(play)
