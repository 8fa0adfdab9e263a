"""`drain --dry-run` exits with 0 for a guest that no destination can take, and the survey before it says nothing
either."""
import re
import time

from guests.hosts import Fault
from pathlib import Path
from zoo_rig import CONTROL, Rig, main


def scenario():
    rig = Rig(("a1", "b1"))
    db = rig.guest("db")
    folder = f"{rig.zoo.shared}/nfs"
    rig.sh("a1", f"mkdir -m 777 {folder}")
    db.disk(f"{folder}/db.qcow2").start()
    if not CONTROL:
        rig.sh("b1", f"mount --make-rprivate / && mount -t tmpfs empty {folder}")
        if rig.sh("b1", f"ls {folder}").strip() or "db.qcow2" not in rig.sh("a1", f"ls {folder}"):
            raise Fault("the storage was not hidden from b1 alone")
    rig.start_agents()
    settings = Path(rig.write_site()) / "site.yaml"
    settings.write_text(re.sub(r"(?m)^evacuate:.*\n", "", settings.read_text()))
    surveyed = rig.waves("survey", rig.site, "--for", "5s", show=True)[1]
    time.sleep(5)
    drain = ("drain", "--hall", "hall-a", "--to", "hall-b")
    status = rig.waves(*drain, "--dry-run", show=True)[0]
    if status != 0:
        if CONTROL:
            raise Fault("the dry run refuses a sound guest")
        return None
    if rig.waves(*drain)[0] != 0:
        raise Fault("the drain was refused")
    if not rig.arrives(db, seconds=45):
        named = "named" if re.search(r"\bdb\b", surveyed) else "did not name"
        return f"the survey {named} db, and the dry run exited with 0, but db stays: {rig.row('db').get('reason')}"
    return None


main(scenario)
