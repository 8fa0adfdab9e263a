"""A survey passes a folder store that moves to a Ceph pool, though an ISO or a qcow2 disk cannot go there."""
import random
import subprocess

from mixed import Mixed
from ceph_rig import CASE, CONTROL, Rig, main, say, within
from two_hosts import MIB


def scenario(rig: Rig) -> bool:
    hosts, form = rig.hosts, CASE or "raw"
    if CONTROL:
        hosts.folder_moves_to = "nfs-b"
    for name in "nfs-a", "nfs-b":
        (hosts.shared / name / ".waves").mkdir(parents=True)
    file, iso = hosts.shared / "nfs-a/mail.img", hosts.shared / "nfs-a/cidata.iso"
    subprocess.run(["qemu-img", "create", "-q", "-f", form, file, "32M"], check=True)
    disks = f"<disk type='file'><driver type='{form}'/><source file='{file}'/><target dev='vda' bus='virtio'/></disk>"
    if not CASE:
        iso.write_bytes(random.randbytes(MIB))
        disks += f"<disk type='file' device='cdrom'><source file='{iso}'/><target dev='hdc'/><readonly/></disk>"
    rig.define("mail", disks).await_writes()
    rig.virsh("a", "destroy", "mail")
    rig.start()
    rig.waves("survey", rig.site, "--for", "10s")  # The agents then know their pools.
    survey = rig.show("survey", rig.site, "--for", "3s")
    rig.waves("evacuate", rig.site, "--anyway")
    if within(75, rig.is_safe):
        return False
    for words in ["status"], ["racks"], ["why", "mail"]:
        rig.show(*words)
    warned = survey.returncode == 3 or "mail" in survey.stdout or "nfs-a" in survey.stdout
    say("rack a does not become safe, and survey had", "warned of that" if warned else "given no warning")
    return not warned


main(Mixed, scenario)
