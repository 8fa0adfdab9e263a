"""Emulated QEMU guests that have no empty page, write at a set rate, and can be compared byte for byte after a move."""
from __future__ import annotations

import contextlib
import os
import random
import re
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

from disk_guests import CORES, peer_pid
from real_guests import Monitor
from two_hosts import MIB, ROOT

PAGE, GIB = 1 << 12, 1 << 30
FIRMWARE = ROOT / "src/main/resources/waves/lab/qemu/guest.s"


@cache
def image(data: str) -> bytes:
    """A GiB with no empty page, which each GiB of a guest repeats from another start. It is kept for later calls."""
    kept = ROOT / "out" / f"real-rates-{data}.image"
    if not kept.exists() or kept.stat().st_size != GIB:
        kept.parent.mkdir(exist_ok=True)
        kept.write_bytes(new_image(data))
    return kept.read_bytes()


def new_image(data: str) -> bytes:
    if data == "noise":
        return os.urandom(GIB)
    paths = sorted(Path(folder, name) for top in ("bin", "include", "lib", "share")
                   for folder, _, names in os.walk(f"/usr/{top}") for name in names)
    random.Random(1).shuffle(paths)
    filled = bytearray()
    for path in paths:
        if not path.is_symlink() and path.suffix not in (".gz", ".xz", ".zst", ".jar", ".zip", ".png", ".jmod"):
            with contextlib.suppress(OSError), path.open("rb") as file:
                while len(filled) < GIB and file.tell() < 8 * MIB and (page := file.read(PAGE)):
                    filled += page.ljust(PAGE, b"\0") if any(page) else b""
        if len(filled) >= GIB:
            return bytes(filled)
    return bytes(filled * (GIB // len(filled) + 1))[:GIB]


class Guests:
    """One kind of guest. It runs the lab's firmware, which writes `writes` MB/s over its first `hot_pages`."""

    def __init__(self, folder: Path, gib: int, data: str, writes: int, hot_pages: int, preallocated: bool) -> None:
        self.folder, self.gib, self.data, self.hot_pages = folder, gib, data, hot_pages
        self.firmware = folder / f"firmware-{writes}"
        self.backing = ",prealloc=on,prealloc-threads=4" if preallocated else ""
        tick_s = 0.001 if writes else 0.01
        symbols = {"TOP": GIB, "FILLED": MIB + PAGE, "FILLED_PAGES": 1, "TAIL": 0, "HOT_PAGES": hot_pages,
                   "HOT_STEP": PAGE, "TICK_NS": round(tick_s * 1e9),
                   "RATE": round(writes * 1e6 / PAGE * tick_s * 65536)}
        subprocess.run(["as", "--32", "-o", self.firmware, FIRMWARE,
                        *(f"--defsym={name}={value}" for name, value in symbols.items())], check=True)
        subprocess.run(["objcopy", "-O", "binary", "-j", ".text", self.firmware], check=True)

    def qemu(self, side: str, name: str) -> list[str]:
        return f"""qemu-system-x86_64 -machine microvm,acpi=off,pic=off,pit=off,rtc=off,x-option-roms=off
            -accel tcg,tb-size=1 -nodefaults -no-user-config -display none -serial null -m {self.gib}G
            -object memory-backend-ram,id=ram,size={self.gib}G{self.backing}
            -machine memory-backend=ram -bios {self.firmware} -pidfile {self.folder}/{side}-{name}.pid
            -qmp unix:{self.folder}/{side}-{name}.watch,server=on,wait=off""".split()

    def domain(self, side: str, name: str) -> str:
        """The same guest as libvirt's XML, on the machine type that libvirt's hosts commonly have."""
        return f"""<domain type='qemu' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
          <name>{name}</name><memory unit='GiB'>{self.gib}</memory><vcpu cpuset='{CORES}'>1</vcpu>
          <os><type arch='x86_64' machine='pc'>hvm</type><loader type='rom'>{self.firmware}</loader></os>
          <features><acpi/><tcg><tb-cache unit='MiB'>1</tb-cache></tcg></features>
          <devices><controller type='usb' model='none'/><memballoon model='none'/><serial type='null'/></devices>
          <qemu:commandline><qemu:arg value='-qmp'/>
            <qemu:arg value='unix:{self.folder}/{side}-{name}.watch,server=on,wait=off'/></qemu:commandline>
        </domain>"""


class Copy:
    """One QEMU of a guest."""

    def __init__(self, guests: Guests, side: str, name: str) -> None:
        self.guests, self.name = guests, name
        self.monitor = Monitor(guests.folder / f"{side}-{name}.watch")
        self.pid = peer_pid(self.monitor.line)

    def ask(self, line: str) -> str:
        return self.monitor.call("human-monitor-command", command_line=line)

    def each_mib(self, work: Callable[[int, int, int, memoryview], int]) -> list[int]:
        """Calls `work(memory, address, mib, contents)` for all but the first MiB, which is the firmware's."""
        base = int(self.ask(f"gpa2hva {MIB}").split()[-1], 16) - MIB
        whole, shift = image(self.guests.data), random.Random(self.name).randrange(1024)

        def one(mib: int) -> int:
            at = (mib + shift + mib // 1024 * 37) % 1024 * MIB
            contents = memoryview(whole)[at:at + MIB]
            if mib == 1:
                contents = memoryview(bytearray(contents))
                contents[4:PAGE] = MIB.to_bytes(4, "little") * (PAGE // 4 - 1)  # As the firmware fills it.
            return work(memory.fileno(), base + mib * MIB, mib, contents)

        with open(f"/proc/{self.pid}/mem", "r+b", buffering=0) as memory, ThreadPoolExecutor(4) as pool:
            return list(pool.map(one, range(1, self.guests.gib * 1024)))

    def fill(self) -> None:
        self.each_mib(lambda memory, address, _, contents: os.pwrite(memory, contents, address))

    def checked_writes(self) -> int:
        """Stops the guest and returns how many writes it has made. Exits unless its memory is right."""
        def compare(memory: int, address: int, mib: int, contents: memoryview) -> int:
            found, writes = os.pread(memory, MIB, address), 0
            if mib <= self.guests.hot_pages * PAGE // MIB:
                contents = memoryview(bytearray(contents))
                now, then = (memoryview(each).cast("I")[::PAGE // 4] for each in (found, contents))
                writes = sum(now) - sum(then)
                then[:] = now
            if not found.startswith(contents):  # Views compare a byte at a time.
                raise SystemExit(f"{self.name}: MiB {mib} differs")
            return writes

        self.monitor.call("stop")
        counted = int(re.search(r"EBP=(\w+)", self.ask("info registers"))[1], 16)
        if (found := sum(self.each_mib(compare)) % (1 << 32)) != counted:
            raise SystemExit(f"{self.name}: its pages have {found} of {counted} writes")
        return counted
