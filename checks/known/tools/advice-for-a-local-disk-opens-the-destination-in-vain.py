"""A shut-off guest's local disk outside a disk folder gets advice on `libvirt-allowed` that cannot help."""
import os
import re

from zoo_rig import CONTROL, Rig, main


def scenario():
    rig = Rig(("a1", "b1"))
    db = rig.guest("db")
    for host in rig.hosts:
        rig.sh(host, "mkdir -p -m 777 /var/lib/libvirt/vms")
    path = db.local() if CONTROL else "/var/lib/libvirt/vms/db.qcow2"
    db.disk(path).start().off()
    rig.start_agents()
    rig.waves("survey", rig.write_site(), "--for", "2s")
    if rig.waves("move", "db", "--to", "b1", show=True)[0] != 0 or rig.arrives(db, seconds=20):
        return None
    allowed = re.search(r"/\S*libvirt-allowed", rig.waves("why", "db", show=True)[1])
    if not allowed:
        return None
    rig.sh("b1", f"mkdir -p {os.path.dirname(allowed[0])} && echo {path} >> {allowed[0]}")
    rig.waves("drain", "--retry", "db")
    if rig.arrives(db, seconds=40):
        return None
    return (
        f"the advice was to allow {path} at the destination. That was done, and db stays: {rig.row('db').get('reason')}"
    )


main(scenario)
