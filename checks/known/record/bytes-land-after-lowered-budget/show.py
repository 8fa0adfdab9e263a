import os
import time

from lab import CONTROL, GBPS, TWO, SetUp, fault, fullest_second, main, until, vm

FROZEN, CUT_S = os.environ.get("FROZEN", "1") == "1", 14
LOW_GBPS = float(os.environ.get("LOW_GBPS", 0.1 if FROZEN else 0))


def play(lab):
    # The agents of hall-a are cut off in mid-copy. The control leaves the cut out, and keeps the freeze.
    faults = [] if CONTROL else [fault(6, "cut-halls", "halls", CUT_S)]
    site = lab.site(
        "site",
        TWO,
        [vm(f"vm-{n}", "a-1", 30, dirty_mb_s=5) for n in range(4)],
        links={"north": 40},
        lab={"faults": faults},
        host_gib=128,
        compression="false",
    )
    lab.up(site, "--round-trip-ms", 20)
    lab.cli("evacuate", site)
    if CONTROL:
        time.sleep(6)
    else:
        until(lambda: lab.evidence("launcher", "FaultBegan"), 30, "the halls are cut apart", 0.01)
    time.sleep(0.2)
    cut = time.time()
    if FROZEN:
        lab.freeze("a-1")
    answer = lab.command(set_budget={"link": "north", "bytes_per_s": LOW_GBPS * GBPS})
    acknowledged = time.time()
    if not answer.get("accepted"):
        return False, f"the budget was refused: {answer}"
    lab.say(f"budget north {LOW_GBPS} Gbps acknowledged")
    time.sleep(max(cut + CUT_S + 3 - time.time(), 8))
    if FROZEN:
        lab.thaw("a-1")
    time.sleep(3)
    lab.down()
    if not lab.arrivals("north", False):
        raise SetUp("nothing was copied")
    budget, seen, broken = LOW_GBPS * GBPS, [], False
    for back in (False, True):
        size, at = fullest_second(lab.arrivals("north", back), acknowledged + 3)
        broken |= size > budget
        seen.append(
            f"{'back' if back else 'forwards'} {size:,.0f} bytes ({size / lab.listed['scale']:,.0f} real) "
            f"at {at - acknowledged:.1f} s after the acknowledgement"
        )
    return broken, f"on a budget of {budget:,.0f} bytes a second, the fullest seconds held: " + "; ".join(seen)


main(play)
