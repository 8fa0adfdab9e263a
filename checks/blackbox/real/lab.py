"""Two libvirt hosts, two Ceph clusters and three schedulers, which the checker drives as it does a lab."""
import contextlib
import json
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path
from xml.etree import ElementTree

import two_hosts
from ceph_guests import CephHosts
from device_guests import PROGRAM, DeviceHosts
from disk_guests import Hosts, Relay, run

from .. import hall
from ..cluster import Cluster
from ..night import wait_until
from .witness import HOSTS, Witness

LINK = "only"
# Each Ceph cluster has a rack of its own, which holds no host.
CEPH_RACKS = {"a": "rack-a2", "b": "rack-b2"}
DATA_MIB = 8


class MixedHosts(CephHosts):
    """The end of a guest's name says where its disks are: `rbd`, `block` or `file`."""
    prefix, volumes, release_all = DeviceHosts.prefix, DeviceHosts.volumes, DeviceHosts.release_all

    def __init__(self, stack, folder):
        stack.callback(self.release_all)
        super().__init__(stack, folder)
        for side in "ab":
            Path(self.prefix(side)).mkdir()

    def stores(self):
        return [{"name": f"ceph-{side}", "hall": f"hall-{side}", "own_racks": [rack],
                 "addresses": [self.ceph[side].address]} | ({"moves_to": "ceph-b"} if side == "a" else {})
                for side, rack in CEPH_RACKS.items()]

    def hypervisor(self, side):
        return super().hypervisor(side).replace("&only=", f"&devices={self.prefix(side)},program={PROGRAM}&only=")

    def make_disks(self, name, content):
        maker = {"rbd": CephHosts, "block": DeviceHosts, "file": Hosts}[name.split("-")[-1]]
        return maker.make_disks(self, name, content)

    def virsh(self, host, *words):
        return subprocess.run(["virsh", "-c", self.libvirt_uri(host[0]), *map(str, words)], capture_output=True,
                              text=True, timeout=120)

    def definition(self, host, vm):
        """As libvirt stores it, or nothing. The file can be read while the daemon is busy or dead."""
        try:
            return (self.folder / host[0] / f"etc/libvirt/qemu/{vm}.xml").read_text()
        except OSError:
            return ""

    def read_disks(self, definition):
        """The bytes of each disk that a definition names."""
        disks = []
        for disk in ElementTree.fromstring(definition).findall("devices/disk"):
            source = disk.find("source")
            with tempfile.TemporaryDirectory(dir=self.folder) as scratch:
                flat = Path(scratch) / "flat"
                if source.get("protocol"):
                    ceph = next(ceph for ceph in self.ceph.values() if ceph.address == source.find("host").get("name"))
                    ceph.run("rbd", "export", source.get("name"), flat)
                else:
                    run("qemu-img", "convert", "-U", "-f", disk.find("driver").get("type"), "-O", "raw",
                        source.get("dev") or source.get("file"), flat)
                disks.append(flat.read_bytes())
        return disks


class RealLab(Cluster):
    """Its folder has the same layout as that of `waves lab up`."""
    # The manual gives a read 4 s to learn that a store is unused.
    call_limit_s = 6

    def up(self, replicas, round_trip_ms):
        self.stack, self.relays, self.witness = contextlib.ExitStack(), {}, None
        self.environment["WAVES_ALLOW_EMULATION"] = "1"
        for folder in "logs", "evidence":
            (self.lab / folder).mkdir(parents=True)
        self.hosts = MixedHosts(self.stack, self.lab)
        self.guests = {vm: self.hosts.boot(vm, DATA_MIB) for vm in self.hall.vms}
        self.configure()
        self.attach()
        for guest in self.guests.values():
            guest.await_writes()
        self.witness = Witness(self)

    def configure(self):
        settings = {"max_downtime_ms": round(1000 * hall.PAUSE_LIMIT_S), "stream_gbps": 1,
                    "stores": self.hosts.stores(),
                    "evacuate": {"from": hall.SOURCE, "to": hall.TARGET, "within": f"{hall.WITHIN_S}s"}}
        plan = two_hosts.Cluster(self.stack, self.lab, self.lab / "logs", hall.SHARE * hall.LINK_GBPS[LINK], settings,
                                 self.waves, HOSTS)
        shutil.copy(plan.site / "site.yaml", self.site)
        for table in "hosts.csv", "vms.csv":
            shutil.copy(self.site / table, plan.site)
        shutil.rmtree(self.site / "lab")
        self.relays = {host: Relay(address) for host, address in plan.addresses.items()}
        plan.configure(lambda: self.relays["b-1"].link.carried, lambda host: self.hosts.hypervisor(host[0]))
        plan.ask("certs", "operator:lab")
        for name, words in plan.commands.items():
            if name in HOSTS:
                words += ["--advertise", f"*={self.relays[name].address}"]
            else:
                words[words.index("--runtime") + 1] = self.lab / "runtime" / name
        processes = [{"name": name, "pid": 0, "command": list(map(str, [self.waves, *words, "--cluster", self.file])),
                      "log": str(self.lab / f"logs/{'agent-' * (name in HOSTS)}{name}.log"),
                      "data": str(self.lab / name)} for name, words in plan.commands.items()]
        self.file.write_text(json.dumps(json.loads(self.file.read_text()) | {
            "credentials": str(self.lab / "credentials"), "scale": 1, "processes": processes}))

    def start_all(self):
        for name in self.processes:
            self.start(name)
        if not wait_until(self.ready, 120):
            raise TimeoutError("the schedulers did not start")

    def kill_libvirt(self, host, for_s):
        os.kill(self.hosts.daemon_pid(host[0]), 9)
        time.sleep(for_s)
        self.hosts.start_daemon(host[0])

    def cut_link(self, for_s):
        for relay in self.relays.values():
            relay.link.cut_until = time.monotonic() + for_s
        time.sleep(for_s)

    def revive(self, host):
        """As systemd would. A deputy kills an agent that is frozen in a switchover."""
        if not self.running(host):
            self.kill(host)
            self.start(host)

    def save_arrivals(self):
        """The relays count only what is sent towards a destination, and no replies."""
        offset = time.time() - time.monotonic()
        events = []
        for host, relay in self.relays.items():
            passed = list(relay.link.passed)
            times = [at * 1e6 for at, _ in passed]
            events.append({"event": "Arrived", "link": LINK, "back": host == "a-1", "atS": offset, "earliestUs": times,
                           "latestUs": [at + 1 for at in times], "bytes": [size for _, size in passed]})
        events = [{"event": "Opened", "atS": 0}, *events, {"event": "Closed", "atS": 0, "events": len(events)}]
        (self.lab / "evidence/link-only").write_text("".join(json.dumps(event) + "\n" for event in events))

    def down(self):
        if self.witness:
            self.witness.close()
        self.save_arrivals()
        for child in self.children.values():
            child.kill()
            child.wait()
        self.stack.close()
