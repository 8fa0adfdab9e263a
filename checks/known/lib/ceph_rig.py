"""Two libvirt hosts, a in hall-a and b in hall-b, with three schedulers and a choice of storage.

It builds on bench/ of the checkout in the current folder. Everything runs in a network namespace of its own.
"""
from __future__ import annotations

import contextlib
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ceph_cluster import POOL, CephCluster
from device_guests import DeviceHosts, IscsiHosts
from disk_guests import CORES, KERNEL_LINE, MEMORY_MIB, Guest, Hosts, run
from two_hosts import Cluster, isolate

CONTROL = os.environ.get("CONTROL") == "1"
CASE = os.environ.get("CASE", "")
BLOCK, BLOCKS = 4096, 8192


def say(*words: object) -> None:
    print(time.strftime("%T"), *words, flush=True)


def within(limit_s: float, found: Callable[[], object], every_s: float = 1) -> object:
    """Like `until`, but it returns a false value when the time is up."""
    deadline = time.monotonic() + limit_s
    while not (result := found()) and time.monotonic() < deadline:
        time.sleep(every_s)
    return result


class OwnLinux(Hosts):
    """Its guests run guest.c, and have a driver for virtio-scsi too."""

    def build_linux(self) -> None:
        kernel = max(Path("/boot").glob("vmlinuz-*"))
        (root := self.shared / "root").joinpath("dev").mkdir(parents=True)
        shutil.copy(kernel, self.shared / "kernel")
        run("gcc", "-static", "-O2", "-o", root / "init", Path(__file__).with_name("guest.c"))
        needed = run(
            "/sbin/modprobe",
            "--all",
            "--show-depends",
            "--set-version",
            kernel.name.removeprefix("vmlinuz-"),
            "virtio_pci",
            "virtio_blk",
            "virtio_scsi",
            "sd_mod",
        )
        for i, module in enumerate(dict.fromkeys(re.findall(r"insmod (\S+)", needed))):
            shutil.copy(module, root / chr(ord("a") + i))
        subprocess.run("find . | cpio --quiet -o -H newc >../initrd", shell=True, check=True, cwd=root)


class Iscsi(IscsiHosts, OwnLinux):
    """Each hall has a target of tgt, as the stores san-a and san-b."""


class Devices(DeviceHosts, OwnLinux):
    """Each host has loop devices as its own volumes."""


class Cephs(OwnLinux):
    """Each hall has a Ceph cluster, as the stores ceph-a and ceph-b. Only ceph-a has a moves_to."""

    def __init__(self, stack: contextlib.ExitStack, folder: Path) -> None:
        with ThreadPoolExecutor() as pool:
            self.ceph = dict(zip("ab", pool.map(lambda n: CephCluster(stack, folder / f"ceph{n}", n), (1, 2))))
        super().__init__(stack, folder, "libvirt")
        self.pools = {hall: ceph.store() for hall, ceph in self.ceph.items()}
        for ceph in self.ceph.values():
            (secret := ceph.folder / "secret.xml").write_text(f"<secret><uuid>{ceph.secret}</uuid></secret>")
            (key := ceph.folder / "key").write_text(ceph.key)
            for host in "ab":
                run(
                    "virsh",
                    "-c",
                    self.libvirt_uri(host),
                    f"secret-define {secret}; secret-set-value {ceph.secret} --file {key}",
                )

    def stores(self) -> list[dict[str, object]]:
        return [
            {"name": f"ceph-{hall}", "hall": f"hall-{hall}", "racks": [hall], "addresses": [ceph.address]}
            | ({"moves_to": "ceph-b"} if hall == "a" else {})
            for hall, ceph in self.ceph.items()
        ]

    def hypervisor(self, host: str) -> str:
        pools = "".join(f"&store=ceph-{hall}:{pool}" for hall, pool in self.pools.items())
        return super().hypervisor(host).replace("&only=", pools + "&only=")

    def put(self, hall: str, image: str, data: bytes, *options: str) -> None:
        (file := self.folder / "import.raw").write_bytes(data)
        self.ceph[hall].run("rbd", "import", *options, file, f"{POOL}/{image}")
        file.unlink()

    def get(self, hall: str, image: str) -> bytes:
        self.ceph[hall].run("rbd", "export", f"{POOL}/{image}", file := self.folder / "export.raw")
        data = file.read_bytes()
        file.unlink()
        return data

    def disk(self, hall: str, image: str, target: str = "vda", driver: str = "") -> str:
        return (
            f"<disk type='network'><driver type='raw' {driver}/>{self.ceph[hall].source(image)}"
            f"<target dev='{target}' bus='virtio'/></disk>"
        )


class Rig:
    def __init__(self, stack: contextlib.ExitStack, folder: Path, storage: Callable[..., Hosts]) -> None:
        self.stack, self.folder, self.hosts = stack, folder, storage(stack, folder)
        self.rows: list[str] = []

    def virsh(self, host: str, *words: str | Path) -> subprocess.CompletedProcess[str]:
        return subprocess.run(["virsh", "-c", self.hosts.libvirt_uri(host), *words], capture_output=True, text=True)

    def define(self, name: str, devices: str, host: str = "a", start: bool = True) -> Guest:
        guest, shared = Guest(self.stack, self.hosts.shared, name), self.hosts.shared
        (definition := self.folder / f"{name}.xml").write_text(
            f"""
<domain type='qemu' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
  <name>{name}</name><memory unit='MiB'>{MEMORY_MIB}</memory><vcpu cpuset='{CORES}'>1</vcpu>
  <os><type arch='x86_64' machine='pc'>hvm</type><kernel>{shared}/kernel</kernel>
    <initrd>{shared}/initrd</initrd><cmdline>{KERNEL_LINE}</cmdline></os>
  <features><acpi/><tcg><tb-cache unit='MiB'>32</tb-cache></tcg></features>
  <devices><controller type='usb' model='none'/><memballoon model='none'/>{devices}
    <serial type='file'><source path='{guest.console}' append='on'/></serial></devices>
  <qemu:commandline><qemu:arg value='-chardev'/><qemu:arg value='socket,id=witness,path={guest.witness}'/>
    <qemu:arg value='-mon'/><qemu:arg value='chardev=witness,mode=control'/></qemu:commandline>
</domain>"""
        )
        run("virsh", "-c", self.hosts.libvirt_uri(host), f"define {definition}" + (f"; start {name}" if start else ""))
        self.rows.append(f"{name},{host},1,{MEMORY_MIB / 1024}\n")
        return guest

    def start(self, gbps: float = 1.0) -> None:
        settings = {"max_downtime_ms": 3000, "stream_gbps": 1, "stores": self.hosts.stores()}
        self.cluster = cluster = Cluster(self.stack, self.folder, self.folder, gbps, settings, Path.cwd() / "waves")
        self.site = cluster.site
        (self.site / "vms.csv").write_text("vm,host,vcpus,memory_gib\n" + "".join(self.rows))
        cluster.configure(lambda: 0, self.hosts.hypervisor)
        cluster.start_all()

    def waves(self, *words: str | Path) -> subprocess.CompletedProcess[str]:
        done = subprocess.run(
            [self.cluster.waves, *words, "--cluster", self.cluster.file],
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        with (self.folder / "commands.log").open("a") as log:
            print(time.strftime("%T"), *words, "->", done.returncode, "\n" + done.stdout, file=log)
        return done

    def show(self, *words: str | Path) -> subprocess.CompletedProcess[str]:
        done = self.waves(*words)
        say("waves", *(word for word in words if word != self.site), "->", done.returncode)
        print("".join(f"    {line}\n" for line in done.stdout.splitlines() if line.strip()), end="", flush=True)
        return done

    def is_safe(self, rack: str = "a") -> bool:
        racks = json.loads(self.cluster.ask("racks", "--json", check=False) or "[]")
        return any(each["rack"] == rack and each["state"] == "EMPTY" for each in racks)

    def defined_on(self, vm: str) -> list[str]:
        return [host for host in "ab" if vm in self.virsh(host, "list", "--all", "--name").stdout.split()]

    def has_moved(self, vm: str) -> bool:
        return self.defined_on(vm) == ["b"]


def lost_writes(disk: bytes, synced: int) -> list[int]:
    """Those of the first writes of guest.c that the disk lacks."""
    return [
        write
        for write in range(1, synced + 1)
        if struct.unpack_from("<Q", disk, write % BLOCKS * BLOCK)[0] not in range(write, 2**32, BLOCKS)
    ]


def main(storage: Callable[..., Hosts], scenario: Callable[[Rig], bool]) -> None:
    """Exits with 1 if the scenario says that the bug has shown. KEEP=FOLDER keeps the logs there."""
    isolate(Path.cwd() / "waves")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = Path(os.environ.get("KEEP") or tempfile.mkdtemp(prefix="vol"))
    folder.mkdir(exist_ok=True)
    status = 2
    try:
        with contextlib.ExitStack() as stack:
            status = int(scenario(Rig(stack, folder, storage)))
        say("THE BUG SHOWS" if status else "the product did right")
    except BaseException:
        traceback.print_exc()
    finally:
        if not os.environ.get("KEEP"):
            shutil.rmtree(folder, ignore_errors=True)
    sys.stdout.flush()
    os._exit(status)
