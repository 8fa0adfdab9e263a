"""Linux guests that write and check two disks, on two hosts of either driver. bench/disks and checks/disks use them."""
from __future__ import annotations

import contextlib
import json
import math
import os
import random
import re
import shutil
import signal
import socket
import struct
import subprocess
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from two_hosts import MIB, ROOT, agent_monitors, free_endpoint, spawn

T = TypeVar("T")
MEMORY_MIB = 128
LOOK_EVERY_S = 0.05
FORMATS = "qcow2", "raw"
BLOCK, BLOCKS_A_DISK = 4096, 8192
# Unless a definition says otherwise, libvirt lets its QEMU run on every core, whatever this process may use.
CORES = ",".join(map(str, sorted(os.sched_getaffinity(0))))
LIBVIRT_SOCKET = "run/libvirt/libvirt-sock"
KERNEL_LINE = "console=null nokaslr mitigations=off no_timer_check cryptomgr.notests"


def run(*words: str | Path) -> str:
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout


def until(found: Callable[[], T], what: str, limit_s: float = 180, every_s: float = 0.01) -> T:
    deadline = time.monotonic() + limit_s
    while not (result := found()):
        if time.monotonic() > deadline:
            raise SystemExit(f"waited {limit_s} s for {what}")
        time.sleep(every_s)
    return result


def block_of(write: int) -> int:
    """As in disk_guest.c."""
    return (write * 0x9E3779B97F4A7C15 % 2**64 >> 40) % (2 * BLOCKS_A_DISK)


def peer_pid(line: socket.socket) -> int:
    return struct.unpack("3i", line.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]


def libvirt_host(stack: contextlib.ExitStack, home: Path, log: Path, qemu_setting: str) -> subprocess.Popen:
    """Starts a libvirt daemon with all its files in `home`. Each line written to the result starts it again."""
    (settings := home / "etc/libvirt").mkdir(parents=True)
    (home / "agent").mkdir()
    (settings / "libvirtd.conf").write_text(f'host_uuid = "{uuid.uuid4()}"\n')
    (settings / "qemu.conf").write_text(
        f'stdio_handler = "file"\nsecurity_driver = "none"\nmax_core = 0\n{qemu_setting}\n')
    with log.open("a") as file:
        keeper = stack.enter_context(subprocess.Popen(
            ["bash", ROOT / "src/main/resources/waves/lab/qemu/libvirt-host", home],
            stdin=subprocess.PIPE, stdout=file, stderr=file, bufsize=0))
    keeper.stdin.write(b"\n")
    until((home / LIBVIRT_SOCKET).exists, "libvirt to start")
    return keeper


class Link:
    """What some relays share. It can be cut, and carries at most so much a second towards their targets."""

    def __init__(self, bytes_per_s: float = float("inf")) -> None:
        self.passed: list[tuple[float, int]] = []
        self.bytes_per_s, self.carried, self.cut_until, self.free_at = bytes_per_s, 0, 0.0, 0.0

    def carry(self, count: int) -> None:
        self.carried += count
        self.free_at = max(self.free_at, time.monotonic() - 0.02) + count / self.bytes_per_s
        time.sleep(max(0.0, max(self.cut_until, self.free_at if count else 0) - time.monotonic()))
        if count:
            self.passed.append((time.monotonic(), count))

    def fullest_second(self) -> int:
        """The most bytes that it carried in any one second since it was last asked."""
        passed, self.passed = sorted(self.passed), []
        most = within = first = 0
        for at, count in passed:
            within += count
            while passed[first][0] <= at - 1:
                within -= passed[first][1]
                first += 1
            most = max(most, within)
        return most


class Relay:
    """A TCP path over a link."""

    def __init__(self, target: str, link: Link | None = None) -> None:
        self.target, self.link = target, link or Link()
        self.server = socket.create_server(free_endpoint())
        self.address = "%s:%d" % self.server.getsockname()
        spawn(self.serve)

    def serve(self) -> None:
        while True:
            near = self.server.accept()[0]
            host, port = self.target.split(":")
            try:
                far = socket.create_connection((host, int(port)))
            except OSError:
                near.close()
                continue
            spawn(self.pump, near, far, True)
            spawn(self.pump, far, near, False)

    def pump(self, source: socket.socket, sink: socket.socket, forwards: bool) -> None:
        with contextlib.suppress(OSError), source:
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 18):
                self.link.carry(len(data) if forwards else 0)
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


class Guest:
    """One VM. Each of its QEMUs dials a socket here, and so tells when it runs."""

    def __init__(self, stack: contextlib.ExitStack, shared: Path, name: str) -> None:
        self.name, self.console, self.witness = name, shared / f"{name}.out", shared / f"{name}.witness"
        self.qemus: set[int] = set()
        self.running: set[int] = set()
        self.turns: list[tuple[float, str, int]] = []
        self.slow_writes: list[tuple[float, float]] = []
        self.freezes: list[tuple[float, float]] = []
        self.on_event: Callable[[str], None] = lambda event: None
        server = socket.socket(socket.AF_UNIX)
        server.bind(str(self.witness))
        server.listen()
        spawn(lambda: [spawn(self.listen, server.accept()[0]) for _ in iter(int, 1)])
        spawn(self.note_slow_writes)
        stack.callback(self.end)

    def note_slow_writes(self) -> None:
        """Notes when each began and ended. The guest's clock leaves out any pause."""
        while not self.console.exists():
            time.sleep(LOOK_EVERY_S)
        with self.console.open("rb") as console:
            unread = b""
            while True:
                lines, _, unread = (unread + console.read()).rpartition(b"\n")
                now = time.time()
                self.slow_writes += [(now - int(ms) / 1000, now) for ms in re.findall(rb"{(\d+)}", lines)]
                time.sleep(LOOK_EVERY_S)

    def keep_asking(self, line: socket.socket) -> None:
        """QEMU answers under its global lock, so a late answer shows that the guest's CPU stood still too."""
        with contextlib.suppress(OSError):
            while True:
                line.sendall(json.dumps({"execute": "query-name", "id": time.time()}).encode())
                time.sleep(5 * LOOK_EVERY_S)

    def pauses(self) -> list[tuple[float, float]]:
        """From each stop to the next resume, in whichever QEMU."""
        turns = sorted(self.turns)
        return [(last[0], turn[0]) for last, turn in zip(turns, turns[1:]) if (last[1], turn[1]) == ("STOP", "RESUME")]

    def listen(self, line: socket.socket) -> None:
        self.qemus.add(pid := peer_pid(line))
        with contextlib.suppress(OSError), line:
            line.sendall(b'{"execute": "qmp_capabilities"} {"execute": "query-status"}')
            spawn(self.keep_asking, line)
            for message in map(json.loads, line.makefile()):
                if pid in self.running and time.time() - message.get("id", math.inf) > 5 * LOOK_EVERY_S:
                    self.freezes.append((message["id"], time.time()))
                event = message.get("event") or message.get("return", {}).get("status", "")
                if event in ("RESUME", "running"):
                    self.running.add(pid)
                elif event == "STOP":
                    self.running.discard(pid)
                if event in ("STOP", "RESUME"):
                    at = message["timestamp"]
                    self.turns.append((at["seconds"] + at["microseconds"] / 1e6, event, pid))
                self.on_event(event)
        self.running.discard(pid)
        self.qemus.discard(pid)

    def switchovers(self) -> list[tuple[float, float]]:
        """When it stopped in one QEMU, and when it resumed in the next."""
        turns = sorted(self.turns)
        pairs = [(last, turn) for last, turn in zip(turns, turns[1:]) if last[2] != turn[2]]
        if any((last[1], turn[1]) != ("STOP", "RESUME") for last, turn in pairs):
            raise SystemExit(f"two copies of {self.name} have run: {turns[-6:]}")
        return [(last[0], turn[0]) for last, turn in pairs]

    def writes(self) -> int:
        """How many writes it last said were acknowledged and synced."""
        lines = re.findall(rb"<(\d+) (\d+) (\d+)>", self.console.read_bytes()[-2000:] if self.console.exists() else b"")
        writes, wrong, failed = map(int, lines[-1]) if lines else (0, 0, 0)
        if wrong or failed:
            raise SystemExit(f"{self.name} has found {wrong} wrong blocks, and {failed} of its calls have failed")
        return writes

    def await_writes(self) -> int:
        before = self.writes()
        until(lambda: self.writes() > before, f"{self.name} to write")
        return self.writes()

    def end(self) -> None:
        for pid in list(self.qemus):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)


class Hosts:
    """Hosts a and b, with their folders in FOLDER. With `shared_disks`, both reach the same images, and none moves."""

    def __init__(self, stack: contextlib.ExitStack, folder: Path, driver: str, shared_disks: bool = False) -> None:
        self.stack, self.folder, self.driver, self.shared_disks = stack, folder, driver, shared_disks
        self.shared = folder / "shared"
        self.daemons: dict[str, subprocess.Popen] = {}
        self.build_linux()
        for host in "ab":
            (folder / host / "disks").mkdir(parents=True)
            self.start_libvirt(host) if driver == "libvirt" else self.write_start_program(host)

    def build_linux(self) -> None:
        kernel = max(Path("/boot").glob("vmlinuz-*"))
        (root := self.shared / "root").joinpath("dev").mkdir(parents=True)
        shutil.copy(kernel, self.shared / "kernel")
        run("gcc", "-static", "-O2", "-o", root / "init", ROOT / "bench/disk_guest.c")
        needed = run("/sbin/modprobe", "--all", "--show-depends", "--set-version", kernel.name.removeprefix("vmlinuz-"),
                     "virtio_pci", "virtio_blk")
        for i, module in enumerate(dict.fromkeys(re.findall(r"insmod (\S+)", needed))):
            shutil.copy(module, root / chr(ord("a") + i))
        subprocess.run("find . | cpio --quiet -o -H newc >../initrd", shell=True, check=True, cwd=root)

    def write_start_program(self, host: str) -> None:
        disks = " ".join(f"-blockdev {kind},node-name={kind},file.driver=file,file.filename={image} "
                         f"-device virtio-blk-pci,id={kind}-disk,drive={kind}"
                         for kind, image in zip(FORMATS, self.images(host, "$vm")))
        (start := self.folder / host / "start").write_text(f"""#!/bin/sh
vm=$1 bytes=$2
shift 2
exec qemu-system-x86_64 -daemonize -nodefaults -display none -m "${{bytes}}B" -accel tcg,tb-size=32 {disks} \\
  -kernel {self.shared}/kernel -initrd {self.shared}/initrd -append '{KERNEL_LINE}' \\
  -chardev file,id=out,path={self.shared}/$vm.out,append=on -serial chardev:out \\
  -qmp unix:{self.shared}/$vm.witness "$@"
""")
        start.chmod(0o755)

    def start_libvirt(self, host: str) -> None:
        self.daemons[host] = libvirt_host(self.stack, self.folder / host, self.folder / f"libvirt-{host}.log",
                                          f'shared_filesystems = ["{self.shared}"]')

    def start_daemon(self, host: str) -> None:
        os.write(self.daemons[host].stdin.fileno(), b"\n")

    def daemon_pid(self, host: str) -> int:
        with socket.socket(socket.AF_UNIX) as line:
            line.connect(str(self.socket(host)))
            return peer_pid(line)

    def socket(self, host: str) -> Path:
        return self.folder / host / LIBVIRT_SOCKET

    def libvirt_uri(self, host: str) -> str:
        return f"qemu+unix:///session?socket={self.socket(host)}"

    def stores(self) -> list[dict[str, object]]:
        """For site.yaml."""
        return []

    def hypervisor(self, host: str) -> str:
        home = self.folder / host
        start = (f"libvirt:{self.socket(host)}?folder={home}/agent" if self.driver == "libvirt"
                 else f"qemu:{home}?start={home}/start")
        return f"{start}&disks={home}/disks&only={home}/"

    def images(self, host: str, vm: str) -> list[Path]:
        return [(self.shared if self.shared_disks else self.folder / host / "disks") / f"{vm}.{kind}"
                for kind in FORMATS]

    def make_disks(self, name: str, content: Path) -> list[tuple[str, str, str]]:
        """Makes two disks from a raw file. Returns each one's type, format and source for libvirt."""
        run("qemu-img", "convert", "-f", "raw", "-O", "qcow2", content, self.images("a", name)[0])
        return [("file", kind, f"<source file='{image}'/>") for kind, image in zip(FORMATS, self.images("a", name))]

    def boot(self, name: str, data_mib: int) -> Guest:
        """Starts a guest on host a. Each disk has a hole where half of the writes go, and then so much random data."""
        guest = Guest(self.stack, self.shared, name)
        with (content := self.images("a", name)[1]).open("wb") as image:
            image.seek(BLOCK * BLOCKS_A_DISK // 2)
            image.writelines(random.randbytes(MIB) for _ in range(data_mib))
            image.truncate(image.tell() + 16 * MIB)
        sources = self.make_disks(name, content)
        home = self.folder / "a"
        if self.driver == "qemu":
            run(home / "start", name, str(MEMORY_MIB * MIB), *agent_monitors(home, name))
            return guest
        disks = "".join(f"<disk type='{sort}'><driver type='{kind}'/>{source}"
                        f"<target dev='vd{letter}' bus='virtio'/></disk>"
                        for (sort, kind, source), letter in zip(sources, "ab"))
        (definition := self.folder / f"{name}.xml").write_text(f"""
<domain type='qemu' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
  <name>{name}</name><memory unit='MiB'>{MEMORY_MIB}</memory><vcpu cpuset='{CORES}'>1</vcpu>
  <os><type arch='x86_64' machine='pc'>hvm</type><kernel>{self.shared}/kernel</kernel>
    <initrd>{self.shared}/initrd</initrd><cmdline>{KERNEL_LINE}</cmdline></os>
  <features><acpi/><tcg><tb-cache unit='MiB'>32</tb-cache></tcg></features>
  <devices><controller type='usb' model='none'/><memballoon model='none'/>{disks}
    <serial type='file'><source path='{guest.console}' append='on'/></serial></devices>
  <qemu:commandline><qemu:arg value='-chardev'/><qemu:arg value='socket,id=witness,path={guest.witness}'/>
    <qemu:arg value='-mon'/><qemu:arg value='chardev=witness,mode=control'/></qemu:commandline>
</domain>""")
        run("virsh", "-c", self.libvirt_uri("a"), f"define {definition}; start {name}")
        return guest
