import os
import time

from lab import CONTROL, main, until, vm

# The member that holds its group back: its window opens in an hour, or has passed, or it cannot move live.
HOLDS = {"early": {"not_before": 3000}, "late": {"not_after": "2020-01-01T00:00:00Z"},
         "cold": {"cold_move_reason": "a GPU"}}[os.environ.get("CASE", "early")]
HOSTS, LIMIT_S = {"a-1": "rack-1", "a-2": "rack-2", "b-1": "rack-9"}, 15
VMS = [vm("db", "a-1", affinity_group="shop", **HOLDS), vm("web", "a-2", affinity_group="shop")]


def play(lab):
    site = lab.site("site", HOSTS, VMS, max_downtime_ms=1000, max_split_s=LIMIT_S)
    lab.up(site)
    lab.cli("evacuate", site, "--anyway", ok=(0, 3))
    time.sleep(3)
    lab.say("web: " + lab.vm("web")["reason"])
    if not CONTROL:
        lab.hall("shutdown", "db")
        lab.say("db is shut down by its owner")
    crossed = until(lambda: lab.where()["web"] == "b-1", 30)
    if not CONTROL:
        lab.hall("create", "db", "a-1", "--memory-gib", 1, "--vcpus", 1)
        lab.say("db is started again on the same host")
    if not crossed:
        return False, "the group stayed where it was"
    whole = until(lambda: len({host[0] for host in lab.where().values()}) == 1, LIMIT_S + 15, every_s=0.5)
    lab.story("db")
    lab.story("web")
    print(lab.cli("status", ok=None).stdout)
    return not whole, f"web switched over, and {LIMIT_S + 15} s after db's boot the group runs on {lab.where()}"


main(play)
