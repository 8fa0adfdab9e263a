"""The guests of disk_guests.py, with their disks in two Ceph clusters: ceph-a in hall a, and ceph-b in hall b."""
from __future__ import annotations

import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ceph_cluster import POOL, CephCluster
from disk_guests import Hosts, run


class CephHosts(Hosts):
    """A guest's first disk is a sparse image. Its second is a clone, of a parent that both clusters have."""

    def __init__(self, stack: contextlib.ExitStack, folder: Path) -> None:
        with ThreadPoolExecutor() as pool:
            clusters = pool.map(lambda number: CephCluster(stack, folder / f"ceph{number}", number), (1, 2))
            self.ceph = dict(zip("ab", clusters))
        super().__init__(stack, folder, "libvirt")
        self.has_parent = False
        for ceph in self.ceph.values():
            (secret := ceph.folder / "secret.xml").write_text(f"<secret><uuid>{ceph.secret}</uuid></secret>")
            (key := ceph.folder / "key").write_text(ceph.key)
            for host in "ab":
                run("virsh", "-c", self.libvirt_uri(host),
                    f"secret-define {secret}; secret-set-value {ceph.secret} --file {key}")

    def stores(self) -> list[dict[str, object]]:
        return [{"name": f"ceph-{hall}", "hall": f"hall-{hall}", "racks": [hall], "moves_to": f"ceph-{other}",
                 "addresses": [self.ceph[hall].address]} for hall, other in ("ab", "ba")]

    def hypervisor(self, host: str) -> str:
        pools = "".join(f"&store=ceph-{hall}:{ceph.store()}" for hall, ceph in self.ceph.items())
        return super().hypervisor(host).replace("&only=", pools + "&only=")

    def names(self, vm: str) -> list[str]:
        return [f"{vm}-sparse", f"{vm}-clone"]

    def make_disks(self, name: str, content: Path) -> list[tuple[str, str, str]]:
        sparse, clone = self.names(name)
        if not self.has_parent:
            self.has_parent = True
            for ceph in self.ceph.values():
                ceph.run("rbd", "import", content, f"{POOL}/template")
                for verb in "create", "protect":
                    ceph.run("rbd", "snap", verb, f"{POOL}/template@ready")
        self.ceph["a"].run("rbd", "import", content, f"{POOL}/{sparse}")
        self.ceph["a"].run("rbd", "clone", f"{POOL}/template@ready", f"{POOL}/{clone}")
        content.unlink()
        return [("network", "raw", self.ceph["a"].source(image)) for image in (sparse, clone)]

    def live(self, hall: str, vm: str) -> list[str]:
        """The names in a cluster that are those of the guest's disks."""
        return [name for name in self.ceph[hall].ask("rbd", "ls", POOL) if name in self.names(vm)]

    def export(self, hall: str, image: str) -> bytes:
        self.ceph[hall].run("rbd", "export", f"{POOL}/{image}", flat := self.folder / "flat.rbd")
        data = flat.read_bytes()
        flat.unlink()
        return data
