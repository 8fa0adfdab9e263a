"""Real schedulers, agents and system-mode libvirt hosts, from checks/guests of the checkout in the current folder.

Hosts whose names begin with `a` are in hall-a, and the others in hall-b. Each host is a rack of its own.
With `stores=True`, every host mounts nfs-a, which stands in the rack of the host a9, and nfs-b.
"""
import json
import os
import re
import subprocess
import sys
import time
import traceback
from pathlib import Path

from guests.guest import Guest, domains
from guests.hosts import IMAGES, NOBODY, WAVES, Fault, Hall, run, until
from guests.movers import records
from guests.zoo import Kind, Zoo, note

CONTROL = os.environ.get("CONTROL") == "1"
VERBOSE = os.environ.get("VERBOSE") == "1"


class Rig:
    def __init__(self, hosts=("a1", "b1"), stores=False, schedulers=1, qemu_conf=""):
        self.zoo = Zoo(Hall(hosts, schedulers))
        self.hall, self.hosts, self.stores = self.zoo.hall, self.zoo.hosts, stores
        self.nfs_a, self.nfs_b = (f"{self.zoo.shared}/{name}" for name in ("nfs-a", "nfs-b"))
        self.site = self.hall.site
        for folder in (self.nfs_a, self.nfs_b) if stores else ():
            for path in folder, folder + "/.waves":
                os.mkdir(path)
                os.chown(path, NOBODY, NOBODY)
        for host in self.hosts.values():
            with open(host.home + "/etc/libvirt/qemu.conf", "a") as conf:
                conf.write(qemu_conf)
        self.zoo.start()
        self.kind = Kind(self.zoo, "", hosts[0])
        self.zoo.kinds.append(self.kind)

    def guest(self, name, host="a1"):
        self.kind.guests.append(Guest(self.zoo, name, self.hosts[host]))
        return self.kind.guests[-1]

    def start_agent(self, name):
        host = self.hosts[name]
        address = f"{self.hall.ip}:{host.port}"
        stores = f"&store=nfs-a:{self.nfs_a}&store=nfs-b:{self.nfs_b}" if self.stores else ""
        host.agent = subprocess.Popen(
            host.enter("-m", "-p")
            + [
                "setpriv",
                f"--reuid={NOBODY}",
                f"--regid={NOBODY}",
                "--groups=libvirt,libvirt-qemu",
                "--inh-caps=+dac_read_search",
                "--ambient-caps=+dac_read_search",
                WAVES,
                "agent",
                "--host",
                name,
                "--cluster",
                host.cluster,
                "--listen",
                address,
                "--sflow",
                address,
                "--hypervisor",
                f"libvirt:{host.agent_socket}?folder=/run/waves-libvirt&disks={IMAGES}{stores}",
            ],
            umask=0o007,
            env=dict(os.environ, WAVES_CACHE="/proc/none", TMPDIR="/tmp"),
            stdout=self.hall.log(name + "-agent"),
            stderr=subprocess.STDOUT,
        )

    def start_agents(self):
        for name in self.hosts:
            self.start_agent(name)
        if not until(lambda: all("connected" in self.log(name + "-agent") for name in self.hosts), 90):
            raise Fault("an agent does not connect")

    def log(self, name):
        return Path(f"{self.hall.dir}/{name}.log").read_text(errors="replace")

    def write_site(self, guests=None, more="", gbps=4, downtime_ms=8000, uuids=True):
        """A guest's `group` and `only_to` go into its row."""
        site = Path(self.site)
        site.mkdir(exist_ok=True)
        stores = (
            "stores:\n  - {name: nfs-a, hall: hall-a, racks: [rack-a9], moves_to: nfs-b}\n"
            "  - {name: nfs-b, hall: hall-b}\n"
            if self.stores
            else ""
        )
        (site / "site.yaml").write_text(
            f"links:\n  - {{name: only, between: [hall-a, hall-b], gbps: {gbps}, mtu: 9000}}\nmigration_share: 0.7\n"
            f"rack_uplink_gbps: 4\nstream_gbps: 1\nmax_downtime_ms: {downtime_ms}\nmax_throttle_pct: 0\n"
            f"max_split_s: 600\nvcpus_per_core: 4\nevacuate: {{from: hall-a, to: hall-b, within: 60m}}\n{stores}{more}"
        )
        (site / "hosts.csv").write_text(
            "host,hall,rack,memory_gib,cores,migration_gbps,labels\n"
            + "".join(f"{name},hall-{name[0]},rack-{name},16,64,2,is-{name}\n" for name in self.hosts)
        )
        (site / "vms.csv").write_text(
            "vm,host,memory_gib,vcpus,uuid,dirty_mb_s,hot_gib,needs,affinity_group\n"
            + "".join(
                f"\"{it.name}\",{it.home.name},{it.mib() / 1024},1,{it.uuid if uuids else ''},0.1,0.001,"
                f"{it.only_to and 'is-' + it.only_to},{getattr(it, 'group', '')}\n"
                for it in (self.kind.guests if guests is None else guests)
            ),
            encoding="utf-8",
        )
        return self.site

    def waves(self, *words, seconds=60, show=None):
        status, text = run([WAVES, *words, "--cluster", self.hall.cluster], seconds)
        self.zoo.log(["waves", *words], status, text)
        if VERBOSE if show is None else show:
            note(f"$ waves {' '.join(words)}\n{text}\n(exit {status})".replace(self.hall.dir, ""))
        return status, text

    def json(self, *words):
        text = self.waves(*words, "--json", show=False)[1]
        try:
            return json.JSONDecoder().raw_decode(text, len(re.split(r"(?m)^[\[{]", text)[0]))[0]
        except ValueError:
            return None

    def row(self, vm):
        return next((row for row in records(self.json("why", vm)) if row.get("vm") == vm and "state" in row), {})

    def racks(self):
        """Each rack's state."""
        return {row["rack"]: row["state"] for row in records(self.json("racks")) if "rack" in row and "hosts" in row}

    def where(self, guest):
        return [name for name, host in self.hosts.items() if host.machine and guest.uuid in domains(host)]

    def arrives(self, guest, prefix="b", seconds=60):
        """Waits until the guest is defined only on a host whose name begins so."""
        if not until(lambda: [name.startswith(prefix) for name in self.where(guest)] == [True], seconds):
            return False
        guest.host = self.hosts[self.where(guest)[0]]
        return True

    def sh(self, host, line):
        return run(self.hosts[host].enter("-m") + ["sh", "-c", line])[1]

    def try_virsh(self, host, *words, seconds=45):
        status, text = run(self.hosts[host].client() + list(words), seconds)
        if VERBOSE:
            note(f"{host}$ virsh {' '.join(words)} -> {status} {text}")
        return status, text


def main(scenario):
    """The scenario returns what went wrong, or nothing."""
    try:
        wrong = scenario()
        status = 1 if wrong else 0
        print(f"BUG: {wrong}" if wrong else "ok")
    except Exception:
        traceback.print_exc()
        print("SET-UP FAILED")
        status = 2
    sys.stdout.flush()
    time.sleep(int(os.environ.get("HOLD", 0)))
    sys.exit(status)
