"""The guests of disk_guests.py, with their disks on local block devices. Loop devices stand for logical volumes."""
from __future__ import annotations

import contextlib
import re
from pathlib import Path

from disk_guests import Hosts, run
from two_hosts import ROOT

PROGRAM = ROOT / "bench/loop-volumes"


class DeviceHosts(Hosts):
    def __init__(self, stack: contextlib.ExitStack, folder: Path) -> None:
        stack.callback(self.release_all)
        super().__init__(stack, folder, "libvirt")
        for host in "ab":
            Path(self.prefix(host)).mkdir()

    def prefix(self, host: str) -> str:
        return f"{self.folder}/{host}/volumes/"

    def hypervisor(self, host: str) -> str:
        return super().hypervisor(host).replace("&only=", f"&devices={self.prefix(host)},program={PROGRAM}&only=")

    def make_disks(self, name: str, content: Path) -> list[tuple[str, str, str]]:
        data = content.read_bytes()
        content.unlink()
        paths = [run(PROGRAM, "create", self.prefix("a"), f"{name}-{i}", str(len(data))).strip() for i in range(2)]
        for path in paths:
            Path(path).write_bytes(data)
        return [("block", "raw", f"<source dev='{path}'/>") for path in paths]

    def volumes(self, host: str) -> list[Path]:
        return sorted(Path(self.prefix(host)).glob("[!.]*"))

    def devices(self, host: str, vm: str) -> list[Path]:
        """Those that the guest's stored definition names."""
        definition = run("virsh", "-c", self.libvirt_uri(host), "dumpxml", "--inactive", vm)
        return [Path(path) for path in re.findall(r"<source dev='([^']+)'", definition)]

    def release_all(self) -> None:
        for host in "ab":
            for volume in self.volumes(host):
                run(PROGRAM, "release", self.prefix(host), volume)
