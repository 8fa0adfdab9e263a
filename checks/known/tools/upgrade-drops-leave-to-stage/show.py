"""`staging --all` between a trial and the night is lost in an upgrade. OLD is a built checkout of d6cb82d.

CONTROL=1 runs this build throughout, and CASE=old the earlier one.
"""

from kit import CASE, CONTROL, Lab, site, verdict
from upgrade import old_lab, upgrade

lab = (Lab if CONTROL else old_lab)(site("site", "vm,host,memory_gib,vcpus\nweb,a-1,1,1\ndb,a-2,1,1\n"))
lab.w("evacuate", lab.site, "--host", "a-1", "--anyway", must=True)
lab.finish()
lab.w("staging", "--all", must=True, show=1)
if not CONTROL and CASE != "old":
    upgrade(lab)
lab.w("evacuate", lab.site, "--anyway", must=True, show=2)
allowed = lab.json("status")["staging_all"]
verdict(not allowed, "staging_all is %s in the night" % allowed)
