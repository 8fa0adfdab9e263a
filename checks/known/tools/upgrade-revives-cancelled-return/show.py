"""An upgrade gives an excluded VM a request that `cancel --all` had called off. OLD is a built checkout of d6cb82d.

CONTROL=1 runs this build throughout.
"""

from kit import CONTROL, Lab, say, site, until, verdict
from upgrade import old_lab, upgrade

lab = (Lab if CONTROL else old_lab)(site("site", "vm,host,memory_gib,vcpus\nweb,a-1,1,1\ndb,a-2,1,1\n"))
lab.w("evacuate", lab.site, "--anyway", must=True)
lab.finish()
lab.w("exclude", "db", must=True)
lab.w("return", "--anyway", must=True)
lab.finish()
lab.w("cancel", "--all", must=True, show=2)
before = lab.running()["db"]
if not CONTROL:
    upgrade(lab)
lab.w("exclude", "db", "--undo", must=True, show=1)
moved = until(15, lambda: lab.running().get("db", before) != before)
say("db ran on", before, "and now:", lab.running())
verdict(moved, "db moved after `cancel --all`" if moved else "db stayed")
