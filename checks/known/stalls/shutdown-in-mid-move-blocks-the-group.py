"""Shutting one member off in mid-move blocks its group, and tells the operator to move it cold."""
import os

from guests.hosts import Fault, until
from zoo_rig import CONTROL, Rig, main


def scenario():
    rig = Rig(("a1", "b1"))
    web, big = rig.guest("web"), rig.guest("big")
    for guest in web, big:
        guest.disk(guest.local()).start().group = "shop"
    big.save()
    with open(f"{big.host.home}/lib/libvirt/qemu/save/big.save", "ab") as image:
        image.write(os.urandom(300 << 20))  # As if it had used that much memory.
    rig.start_agents()
    rig.waves("survey", rig.write_site(gbps=0.4), "--for", "3s")
    rig.waves("evacuate", rig.site, "--anyway")
    if not until(lambda: all(rig.row(vm).get("state") == "MOVING" for vm in ("web", "big")), 60):
        raise Fault("the moves do not begin")
    if not CONTROL:
        web.do("destroy")
    rows = []
    until(lambda: rows.append(rig.row("web")) or rows[-1].get("state") in ("BLOCKED", "MOVED"), 90)
    rig.waves("events")
    if rows[-1].get("state") == "BLOCKED":
        return f"a sound guest is blocked, with its group: {rows[-1].get('reason')}"
    return None if rows[-1].get("state") == "MOVED" else "web has not moved"


main(scenario)
