import os
import time

from lab import CONTROL, main, until, vm

CASE, LIMIT_S = os.environ.get("CASE", "majority"), int(os.environ.get("LIMIT_S", 40))
HOSTS = {"a-1": "rack-1", "b-1": "rack-9"}
# Each converges alone. Together they write faster than the link carries, and none may be throttled.
VMS = [
    vm(f"ledger-{n}", "a-1", 1, affinity_group="ledger", max_throttle_pct=0, dirty_mb_s=350, hot_gib=1)
    for n in range(4)
]


def play(lab):
    site = lab.site("site", HOSTS, VMS, max_downtime_ms=1000, max_split_s=LIMIT_S, compression="false")
    lab.up(site)
    lab.cli("evacuate", site, "--allow-staging", "--anyway")

    def split():
        return len(set(lab.where().values())) > 1

    if (
        not until(lambda: split() or set(lab.where().values()) == {"b-1"}, 90, "a member has crossed", 0.02)
        or not split()
    ):
        return False, "the group crossed whole"
    began = lab.seen("Running", host="b-1")[0]["atS"]
    lab.say("the group is split")
    others = list(lab.apis)[1:]
    if not CONTROL and CASE == "budget":
        done = lab.cli("budget", "north", 0, ok=None)
        lab.say(f"`waves budget north 0` exited with {done.returncode}: {(done.stdout + done.stderr).strip()}")
    elif not CONTROL:
        for name in others:
            lab.kill(name)
        lab.say("two of the three schedulers are killed; every host, agent and guest stays up")
    until(lambda: not split(), began + LIMIT_S + 15 - time.time(), every_s=0.5)
    if not CONTROL and CASE == "budget":
        print(lab.cli("status", ok=None).stdout)
        lab.cli("budget", "north", "--reset")
    elif not CONTROL:
        for name in others:
            lab.start(name)
    until(lambda: not split(), 60)
    where, since, longest = {each["vm"]: "a-1" for each in VMS}, None, 0
    for event in lab.seen("Running") + [{"atS": time.time()}]:
        longest = max(longest, event["atS"] - since) if since else longest
        if "vm" in event:
            where[event["vm"]] = event["host"]
            since = (since or event["atS"]) if len(set(where.values())) > 1 else None
    return longest > LIMIT_S, f"the group was split for {longest:.1f} s, against max_split_s {LIMIT_S}"


main(play)
