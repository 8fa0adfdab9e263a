"""Two guests cross one link in opposite directions, so each way also carries the other's replies."""
import os
import time

from lab import CONTROL, GBPS, TWO, SetUp, fullest_second, main, until, vm

BUDGET = float(os.environ.get("LOW_GBPS", 1.5)) * GBPS


def play(lab):
    vms = [vm(f"vm-{n}", "a-1", 4, dirty_mb_s=1) for n in range(2)]
    site = lab.site("site", TWO, vms, links={"north": 40}, max_downtime_ms=1000, compression="false")
    lab.up(site)
    lab.cli("survey", site, "--for", "1s", ok=(0, 1, 3))
    lab.command(move={"vms": ["vm-0"]})
    until(lambda: lab.where()["vm-0"] == "b-1", 60, "one has moved", 0.5)
    lab.command(set_budget={"link": "north", "bytes_per_s": BUDGET})
    since = time.time() + 3
    if not CONTROL:
        lab.command(move={"vms": ["vm-0"], "back": True})
    lab.command(move={"vms": ["vm-1"]})
    time.sleep(20)
    lab.down()
    out, back = (fullest_second(lab.arrivals("north", way), since)[0] / BUDGET for way in (False, True))
    if out < 0.5 or (back < 0.5 and not CONTROL):
        raise SetUp(f"the link was not busy: {out:.2%} and {back:.2%}")
    return max(out, back) > 1, f"the fullest seconds held {out:.2%} and {back:.2%} of the budget"


main(play)
