import json

from halls import site, told
from lab import CONTROL, main, until, vm


def play(lab):
    vms = [vm(f"vm-{n}", "a-1", 1, dirty_mb_s=1) for n in range(2)]
    folder = site(lab, "site", ["a-1", "b-1"], vms, max_downtime_ms=150)
    lab.up(folder, *["--round-trip-ms", 80] * (not CONTROL))
    lab.say(lab.cli("survey", folder, ok=None).stdout)
    plan = json.loads(lab.cli("plan", folder, "--json", ok=None).stdout)
    if not plan["fits"] or not lab.command(evacuate={})["accepted"]:
        return False, "it does not fit"
    moved = until(lambda: "a-1" not in lab.where().values(), 25, every_s=0.3)
    told(lab, "vm-0", "vm-1")
    return not moved, f"it fitted in {plan['time_s']} + {plan['doubt_s']} s; the guests run on {lab.where()}"


main(play)
