import os
import time

from lab import CONTROL, main, until, vm

CASE = os.environ.get("CASE", "power")
HOSTS = {"a-1": "rack-1", "a-2": "rack-2", "b-1": "rack-9"}


def watch(lab, name, truth, for_s):
    since, wrong = time.time(), []
    while time.time() < since + for_s:
        asked, state = time.time(), lab.vm(name)
        if state.get("host") not in (truth, None) and state["state"] not in ("GONE", "UNKNOWN"):
            wrong.append((asked - since, state))
        time.sleep(0.25)
    if not wrong:
        return False, f"status never had {name} live on another host than {truth}"
    late, state = wrong[-1]
    return True, (
        f"{name} ran on {truth}, but {len(wrong)} reads over {late:.1f} s had it {state['state']} on "
        f"{state['host']}: {state['reason']}"
    )


def play(lab):
    site = lab.site("site", HOSTS, [vm("db", "a-1"), vm("web", "a-1")], max_downtime_ms=1000)
    lab.up(site)
    lab.cli("survey", site, "--for", "2s", ok=(0, 1, 3))
    target = "a-1" if CONTROL else "a-2"
    if CASE == "reboot":
        # A move makes a-1 list its guests, which fixes when it next does.
        lab.cli("move", "web")
        until(lambda: lab.vm("web")["state"] == "MOVED", 60, "web has moved")
        time.sleep(1)
        lab.hall("shutdown", "db")
        lab.hall("create", "db", target, "--memory-gib", 1)
        lab.say(f"db was shut down on a-1, and booted on {target}")
        return watch(lab, "db", target, 45)
    lab.hall("power-off", "a-1")
    if CONTROL:
        lab.hall("power-on", "a-1")
    lab.hall("create", "db", target, "--memory-gib", 1)
    lab.say(f"a-1 lost power, and db was booted on {target}")
    seen = watch(lab, "db", target, 90)
    print(lab.cli("status", ok=None).stdout)
    return seen


main(play)
