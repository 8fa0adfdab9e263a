"""Each hall has a folder as a store, beside its Ceph cluster."""
from ceph_rig import Cephs


class Mixed(Cephs):
    """nfs-a moves to the pool ceph-b, and ceph-a to the folder nfs-b."""

    folder_moves_to = "ceph-b"

    def stores(self):
        old, new = super().stores()
        return [
            old | {"moves_to": "nfs-b"},
            new,
            {"name": "nfs-b", "hall": "hall-b", "racks": ["b"]},
            {"name": "nfs-a", "hall": "hall-a", "racks": ["a"], "moves_to": self.folder_moves_to},
        ]

    def hypervisor(self, host):
        folders = "".join(f"&store={name}:{self.shared}/{name}" for name in ("nfs-a", "nfs-b"))
        return super().hypervisor(host).replace("&only=", folders + "&only=")
