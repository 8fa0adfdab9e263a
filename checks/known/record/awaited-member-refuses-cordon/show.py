import os
import time

from lab import CONTROL, main, until, vm

CASE = os.environ.get("CASE", "cordon")
HOSTS = {"a-1": "rack-1", "a-2": "rack-2", "b-1": "rack-8", "b-2": "rack-9"}
# Each converges alone. Together they write faster than the link carries, and neither may be throttled.
VMS = [vm(f"m-{n}", f"a-{n}", 2, affinity_group="g", max_throttle_pct=0, dirty_mb_s=500, hot_gib=2) for n in (1, 2)]
LIMIT_S = 600 if CASE == "cordon" else 45


def play(lab):
    def split():
        return len({host[0] for host in lab.where().values()}) > 1

    site = lab.site("site", HOSTS, VMS, max_downtime_ms=1000, max_split_s=LIMIT_S, compression="false")
    lab.up(site)
    lab.cli("evacuate", site, "--allow-staging", "--anyway")
    until(split, 60, "a member has crossed", 0.02)
    behind, ahead = sorted(VMS, key=lambda each: lab.where()[each["vm"]])
    if CONTROL and CASE == "cordon":
        until(lambda: not split(), 60, "the group is whole")
    lab.hall("shutdown", behind["vm"])
    until(lambda: lab.vm(behind["vm"])["state"] == "GONE", 30, "the member is gone")
    if CASE == "cancel":
        if not CONTROL:
            print(lab.cli("cancel", "--all").stdout)
        lab.hall("create", behind["vm"], behind["host"], "--memory-gib", 2, "--vcpus", 1)
        whole = until(lambda: not split(), LIMIT_S + 10, every_s=0.5)
        print(lab.cli("status", ok=None).stdout)
        return not whole, f"after the reboot the group runs on {lab.where()}"
    time.sleep(2)
    print(lab.cli("status", ok=None).stdout)
    done = lab.cli("cordon", ahead["host"], ok=None)
    state = lab.racks()[HOSTS[ahead["host"]]]
    words = (done.stdout + done.stderr).strip()
    return state == "RESERVED", f"`cordon {ahead['host']}` exited with {done.returncode} ({words}); its rack is {state}"


main(play)
