"""Whether the guests run under KVM or under QEMU's software emulation, and whether KVM works on this machine."""
from __future__ import annotations

import os
import subprocess
import tempfile
from pathlib import Path

# The lab reads this variable too.
VARIABLE = "WAVES_LAB_KVM"
QEMU = "qemu-system-x86_64"
LIMIT_S = 20

# A boot sector that waits for two timer interrupts, counts, and ends QEMU through the isa-debug-exit device.
# A processor counts that far in under a second. A KVM that interprets each instruction needs about five minutes.
BOOT_SECTOR = """
        .code16
        sti; hlt; hlt
        mov $250000000, %ecx
count:  dec %ecx; jnz count
        mov $0x2a, %al; out %al, $0xf4
        .org 510; .word 0xaa55
"""
FINISHED = 2 * 0x2a + 1


def uses_kvm() -> bool:
    return os.environ.get(VARIABLE) == "1"


def objection(accelerator: str) -> str:
    """Why `kvm` or `tcg` does not run a guest here, or "" if it does.

    Some nested hosts have a /dev/kvm on which QEMU starts, but whose guest then hangs, faults or crawls.
    So this boots one.
    """
    with tempfile.TemporaryDirectory() as folder:
        disk, log = Path(folder, "disk"), Path(folder, "log")
        subprocess.run(["as", "--32", "-o", disk], input=BOOT_SECTOR.encode(), check=True)
        subprocess.run(["objcopy", "-O", "binary", "-j", ".text", disk], check=True)
        os.truncate(disk, 1 << 20)
        with log.open("wb") as output:
            try:
                status = subprocess.run(
                    [QEMU, "-accel", accelerator, "-machine", "pc", "-m", "32", "-nodefaults", "-no-user-config",
                     "-display", "none", "-no-reboot", "-device", "isa-debug-exit,iobase=0xf4",
                     "-drive", f"file={disk},format=raw,if=virtio"],
                    stdin=subprocess.DEVNULL, stdout=output, stderr=output, timeout=LIMIT_S).returncode
                if status == FINISHED:
                    return ""
                ended = f"QEMU exited with {status} before a test guest had finished"
            except subprocess.TimeoutExpired:
                ended = f"a test guest that needs about a second had not finished after {LIMIT_S} s"
        said = [line for line in log.read_text(errors="replace").splitlines() if line and "warning:" not in line]
        return ended + (f" ({said[0]})" if said else "")
