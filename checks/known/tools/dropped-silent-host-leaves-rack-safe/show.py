"""A host's agent dies, a guest is booted there, and files that leave the host out make its rack safe.

CONTROL=1 keeps the host in the files.
"""

from kit import CONTROL, HOSTS, Lab, give_up, run, site, until, verdict

SILENT = "a-3,hall-a,rack-1,48,16,25\n"
SAFE = ("SAFE", "EMPTY")

lab = Lab(site("site", "vm,host,memory_gib,vcpus\nweb,a-2,1,1\n", HOSTS + SILENT))


def state():
    return next(rack["state"] for rack in lab.json("racks") if rack["rack"] == "rack-1")


lab.w("evacuate", lab.site, "--anyway", must=True)
lab.finish()
if not until(30, lambda: state() in SAFE):
    give_up("the empty rack is " + state())
lab.kill(next(name for name in lab.named("agent") if "a-3" in name))
run("lab", "hall", "create", lab.folder, "stray", "a-3", "--memory-gib", 1, "--vcpus", 1, must=True)
if not until(30, lambda: state() not in SAFE and lab.running().get("stray") == "a-3"):
    give_up("the rack is %s, and guests run on %s" % (state(), lab.running()))
if not CONTROL:
    hosts = lab.site / "hosts.csv"
    hosts.write_text("".join(line for line in hosts.read_text().splitlines(True) if not line.startswith("a-3,")))
lab.w("survey", lab.site, "--for", "1s", show=4)
safe = until(15, lambda: state() in SAFE)
lab.w("racks", show=8)
verdict(safe, "rack-1 is %s while stray runs on a-3" % state())
