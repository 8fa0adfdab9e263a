"""The plan says that the hall fits, and with no fault the night's own chatter costs v8 its window.

CONTROL=1 leaves the chatter out.
"""

import json
import time

from kit import CONTROL, YAML, Lab, give_up, run, site, verdict

VMS = """vm,host,memory_gib,vcpus,affinity_group,dirty_mb_s,hot_gib,not_before,not_after
v0,a2,8,2,g2,5,0.5,,
v1,a0,2,2,,450,2,100,130
v2,a1,2,2,,450,2,,
v3,a1,8,2,,50,2,,
v4,a2,8,2,g2,150,,,
v5,a1,8,2,,300,,,
v6,a1,2,2,g2,150,0.5,,
v7,a1,2,2,g1,5,2,,
v8,a0,4,2,,300,,50,80
v9,a2,8,2,,150,2,50,60
"""
HOSTS = """host,hall,rack,memory_gib,cores,migration_gbps
a0,hall-a,r0,256,64,25
a1,hall-a,r1,256,64,10
a2,hall-a,r0,256,64,5
b0,hall-b,r0,256,64,10
b1,hall-b,r1,256,64,25
b2,hall-b,r0,256,64,25
"""
TRAFFIC = "from,to,mbps\nv7,v8,4000\nv3,v7,1000\nv1,v9,4000\nv7,v3,4000\nv8,v3,5000\nv3,v6,200\n"

folder = site("site", VMS, HOSTS, YAML.replace("max_downtime_ms: 1000", "max_downtime_ms: 300"))
if not CONTROL:
    (folder / "traffic.csv").write_text(TRAFFIC)
if not json.loads(run("plan", folder, "--json").stdout)["fits"]:
    verdict(False, "the plan says that the hall does not fit")
lab = Lab(folder)
lab.w("evacuate", lab.site, must=True)
# v8's window ends at 80 s, and v1's keeps the night going.
time.sleep(max(0, lab.json("status")["acknowledged_epoch_ms"] / 1000 + 85 - time.time()))
why = lab.w("why", "v8").text
if not why.startswith("v8"):
    give_up(why)
verdict(why.startswith("v8, on a0"), "5 s after its window: " + why)
