"""Six kinds of Linux guest at work, which are saved once their memory is full and then restored for each run.

This repository cannot build their images. The published figures used those of ../shared/tools/guests/build.sh, which
is kept with the reference sites. Without that folder, you must supply a folder IMAGES that holds:

vmlinuz, initrd   an x86-64 Linux kernel, and an initial RAM disk that can mount a virtio disk
root.img          a raw root file system with no partition table, which the guest sees as /dev/vda
NAME.img          a raw data disk, /dev/vdb, for each value of DATA_IMAGES

At boot, root.img must start the workload that `work=KIND` names on the kernel's command line. It must print READY on
the first serial port once that has filled the guest's 1 GiB, and then a line that begins with MEM every few seconds.
The kinds are PostgreSQL under pgbench (pgtext), Redis, a JVM service, a kernel build, an idle server, and nginx.
"""
from __future__ import annotations

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from disk_guests import run, until
from real_guests import Monitor, overlay
from two_hosts import start

DATA_IMAGES = {"pgtext": "pgtext-a", "redis": "redis-a", "jvm": "jvm", "compile": "compile", "idle": "idle",
               "nginx": "nginx"}
DISKS = "root", "data"
WORK_S = 600


def qemu(images: Path, kind: str, disks: Path, stem: Path) -> list[str]:
    """The command of a guest whose images are in `disks`. Its console is STEM.log, and its monitor STEM.watch."""
    return f"""qemu-system-x86_64 -nodefaults -display none -accel tcg,tb-size=256 -cpu Nehalem -m 1G
        -object memory-backend-ram,id=ram,size=1G,prealloc=on -machine pc,memory-backend=ram
        -kernel {images}/vmlinuz -initrd {images}/initrd -serial file:{stem}.log
        -drive file={disks}/root.qcow2,format=qcow2,if=virtio
        -drive file={disks}/data.qcow2,format=qcow2,if=virtio,discard=unmap
        -qmp unix:{stem}.watch,server=on,wait=off -append""".split() + [
        f"root=/dev/vda rw console=ttyS0 quiet mitigations=off work={kind}"]


def save_all(images: Path, kinds: list[str]) -> None:
    with ThreadPoolExecutor(len(kinds)) as pool:
        list(pool.map(lambda kind: save(images, kind), kinds))


def save(images: Path, kind: str) -> None:
    """Boots a guest, lets it work once its memory is full, and keeps it in IMAGES/KIND, unless it is there."""
    folder = images / kind
    if (folder / "memory.zst").exists():
        return
    folder.mkdir(exist_ok=True)
    for disk, base in zip(DISKS, ("root", DATA_IMAGES[kind])):
        overlay(folder / f"{disk}.qcow2", images / f"{base}.img", "raw")
    with contextlib.ExitStack() as stack:
        start(stack, folder / "qemu.log", *qemu(images, kind, folder, folder / "first"))
        monitor = Monitor(f"{folder}/first.watch")
        until(lambda: time.sleep(1) or b"READY" in (folder / "first.log").read_bytes(), f"{kind} to fill", 3600)
        time.sleep(WORK_S)
        monitor.call("stop")
        monitor.call("migrate", uri=f"file:{folder}/memory")
        monitor.finish_migration()
    run("zstd", "-q", "--rm", folder / "memory")


def restore(stack: contextlib.ExitStack, images: Path, kind: str, disks: Path, stem: Path, *options: str) -> Monitor:
    """Runs a saved guest on new copies of its disks in `disks`, until the stack ends."""
    for disk in DISKS:
        run("qemu-img", "convert", "-O", "qcow2", images / kind / f"{disk}.qcow2", disks / f"{disk}.qcow2")
    start(stack, Path(f"{stem}.qemu"), *qemu(images, kind, disks, stem), *options,
          "-incoming", f"exec:zstd -dc {images}/{kind}/memory.zst")
    monitor = Monitor(f"{stem}.watch")
    monitor.finish_migration()
    monitor.call("cont")
    return monitor
