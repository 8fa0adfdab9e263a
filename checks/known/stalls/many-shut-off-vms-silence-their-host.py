"""A few hundred shut-off VMs make their host seem not to answer, so a drain that leaves them never ends."""
import os
import re
import time

from guests.guest import virsh
from guests.hosts import Fault, IMAGES, run
from pathlib import Path
from zoo_rig import CONTROL, Rig, main


COUNT = 4 if CONTROL else int(os.environ.get("COUNT", 400))


def cpu_s(pid):
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / 100


def scenario():
    rig = Rig(("a1", "a2", "b1"))
    web = rig.guest("web")
    web.disk(web.shared()).start()
    image = web.image(IMAGES + "/first.qcow2")
    rig.sh("a1", f"for i in $(seq {COUNT}); do cp {image} {IMAGES}/off$i.qcow2; done")
    idle = [rig.guest(f"off{number + 1}") for number in range(COUNT)]
    virsh(web.host, "; ".join("define " + it.attach(it.local()).xml() for it in idle))
    rig.start_agents()
    time.sleep(10 if CONTROL else 50)  # The agent's first listing runs qemu-img on each image.
    rig.waves("survey", rig.write_site(), "--for", "5s")
    pids = web.host.daemons()[0], web.host.agent_jvm()[0]
    before = [cpu_s(pid) for pid in pids]
    status = rig.waves(
        "drain", "--host", "a1", "--leave-shut-off", "--when-empty", "/bin/true", "--watch", seconds=120, show=False
    )[0]
    used = [round(cpu_s(pid) - then) for pid, then in zip(pids, before)]
    if status:
        if run(web.host.client() + ["list"], 2)[0]:
            raise Fault("libvirt itself is slow")
        rig.waves("hosts"), rig.waves("why", "web")
        said = re.sub(r"; shut off.*", "", rig.waves("drains", show=False)[1])
        return (
            f"after 120 s the drain has not ended, web is on {rig.where(web)}, libvirtd and the agent have used "
            f"{used} s of CPU, and drains says: {' '.join(said.split())}"
        )
    return None


main(scenario)
