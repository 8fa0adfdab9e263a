"""The guests of disk_guests.py, with their disks on loop devices, which stand for logical volumes, or on LUNs."""
from __future__ import annotations

import contextlib
import re
from pathlib import Path

from disk_guests import Hosts, run, until
from two_hosts import ROOT, start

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


class IscsiHosts(Hosts):
    """Each hall has a target of tgt, as the stores san-a and san-b. QEMU opens their LUNs itself."""

    def __init__(self, stack: contextlib.ExitStack, folder: Path) -> None:
        super().__init__(stack, folder, "libvirt")
        self.portals = {hall: f"127.0.0.{number}:3260" for hall, number in (("a", 2), ("b", 3))}
        for hall, portal in self.portals.items():
            self.program(hall).parent.mkdir()
            self.program(hall).symlink_to(ROOT / "bench/tgt-volumes")
            control = "env", f"TGT_IPC_SOCKET={self.program(hall).parent}/control"
            start(stack, folder / "tgt.log", *control, "/usr/sbin/tgtd", "--foreground", "--iscsi", f"portal={portal}")
            until(self.program(hall).with_name("control.0").exists, "tgtd to start")
            for order in ["new", "--targetname", self.target(hall)], ["bind", "--initiator-address", "ALL"]:
                run(*control, "/usr/sbin/tgtadm", "--mode", "target", "--tid", "1", "--op", *order)

    def program(self, hall: str) -> Path:
        return self.folder / f"san-{hall}/volumes"

    def target(self, hall: str) -> str:
        return f"iqn.2027-01.test.waves:{hall}"

    def prefix(self, hall: str) -> str:
        return f"iscsi:{self.portals[hall]}/{self.target(hall)}/"

    def stores(self) -> list[dict[str, object]]:
        return [{"name": f"san-{hall}", "hall": f"hall-{hall}", "racks": [hall], "moves_to": f"san-{other}",
                 "addresses": [self.portals[hall].split(":")[0]]} for hall, other in ("ab", "ba")]

    def hypervisor(self, host: str) -> str:
        targets = "".join(f"&devices=san-{hall}:{self.prefix(hall)},program={self.program(hall)}" for hall in "ab")
        return super().hypervisor(host).replace("&only=", targets + "&only=")

    def make_disks(self, name: str, content: Path) -> list[tuple[str, str, str]]:
        data, disks = content.read_bytes(), []
        content.unlink()
        for i in range(2):
            lun = run(self.program("a"), "create", self.prefix("a"), f"{name}-{i}", str(len(data))).split("/")[-1]
            with self.program("a").with_name(f"{int(lun)}.lun").open("r+b") as file:
                file.write(data)
            disks.append(("network", "raw", f"<source protocol='iscsi' name='{self.target('a')}/{int(lun)}'>"
                                            f"<host name='{self.portals['a'].split(':')[0]}'/></source>"))
        return disks

    def volumes(self, hall: str) -> list[Path]:
        """The LUNs' files."""
        return sorted(self.program(hall).parent.glob("*.lun"))

    def devices(self, host: str, vm: str) -> list[Path]:
        """The files of those that the guest's stored definition names."""
        definition = run("virsh", "-c", self.libvirt_uri(host), "dumpxml", "--inactive", vm)
        return [self.program(hall).with_name(f"{lun}.lun") for hall, lun in re.findall(r":(.)/(\d+)'", definition)]
