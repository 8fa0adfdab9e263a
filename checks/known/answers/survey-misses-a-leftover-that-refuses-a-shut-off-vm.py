"""Survey says that a shut-off VM fits, though a leftover definition makes its only destination refuse it."""
import re
import time

from guests.guest import virsh
from guests.hosts import until
from zoo_rig import CONTROL, Rig, main


def scenario():
    rig = Rig(("a1", "b1"))
    db = rig.guest("db")
    db.disk(db.shared()).start()
    virsh(rig.hosts["b1"], "define", db.xml())
    rig.start_agents()
    rig.waves("survey", rig.write_site(), "--for", "3s")
    if not CONTROL:
        db.off()
    time.sleep(5)
    surveyed, text = rig.waves("survey", rig.site, "--for", "5s")
    warned = surveyed == 3 or re.search(r"(?m)^PROBLEM.*\bdb\b", text)
    refused = rig.waves("evacuate", rig.site)[0]
    if not warned and not refused and not until(lambda: "a1" not in rig.where(db), 45):
        return f"survey and evacuate found nothing against db, and it stays: {rig.row('db').get('reason')}"
    return None


main(scenario)
