"""`move --to --watch` exits with 0 after another command has sent its VM elsewhere."""
import time

from lab import CONTROL, main, until, vm
from steps import background, outcome, start, waves


def play(lab):
    start(lab, [vm("web", "a-1", 0.25)])
    waves(lab, "budget", "north", "0.01")  # The move to the other hall then takes minutes.
    watch = background(lab, "move", "web", "--to", "b-1", "--watch")
    until(lambda: lab.vm("web")["state"] == "MOVING", 60, "web is moving")
    time.sleep(5)
    if CONTROL or waves(lab, "move", "web", "--to", "a-3", ok=(0, 2)).returncode:
        waves(lab, "budget", "north", "--reset")
    code = outcome(lab, watch, 40)
    hosts = [event["host"] for event in lab.seen("Running", vm="web")]
    return (
        code == 0 and "b-1" not in hosts,
        f"`move web --to b-1 --watch` exited with {code}, and web has run on {hosts}",
    )


main(play)
