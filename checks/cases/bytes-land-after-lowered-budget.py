"""A budget is lowered while the halls are cut apart in mid-copy and, unless FROZEN=0, the source is frozen.

The source wakes 3 s after the cut has healed, whether or not the budget has been acknowledged by then.
"""
import os
import threading
import time

from lab import CONTROL, GBPS, TWO, SetUp, fault, fullest_second, main, until, vm

FROZEN, CUT_S = os.environ.get("FROZEN", "1") == "1", 14
BUDGET = float(os.environ.get("LOW_GBPS", 0.1 if FROZEN else 0)) * GBPS


def play(lab):
    faults = [] if CONTROL else [fault(6, "cut-halls", "halls", CUT_S)]
    vms = [vm(f"vm-{n}", "a-1", 30, dirty_mb_s=5) for n in range(4)]
    site = lab.site("site", TWO, vms, links={"north": 40}, lab={"faults": faults}, host_gib=128, compression="false")
    lab.up(site, "--round-trip-ms", 20)
    lab.cli("evacuate", site)
    if CONTROL:
        time.sleep(6)
    else:
        until(lambda: lab.evidence("launcher", "FaultBegan"), 30, "the halls are cut apart", 0.01)
    time.sleep(0.2)
    asked = time.time()
    if FROZEN:
        lab.freeze("a-1")
        threading.Timer(CUT_S + 3, lab.thaw, ["a-1"]).start()
    answer = lab.command(set_budget={"link": "north", "bytes_per_s": BUDGET})
    acknowledged = time.time()
    if not answer.get("accepted"):
        raise SetUp(f"the budget was refused: {answer}")
    time.sleep(max(asked + CUT_S + 3 - time.time(), 8) + 3)
    lab.down()
    if not lab.arrivals("north", False):
        raise SetUp("nothing was copied")
    out, back = (fullest_second(lab.arrivals("north", way), acknowledged + 3)[0] for way in (False, True))
    return max(out, back) > BUDGET, (
        f"a budget of {BUDGET:,.0f} bytes a second was acknowledged after {acknowledged - asked:.1f} s,"
        f" and the fullest seconds then held {out:,.0f} and {back:,.0f}"
    )


main(play)
