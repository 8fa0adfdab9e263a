"""Real Linux guests under QEMU: booting them once, and starting copies of their saved states."""
import json
import socket
import subprocess
import threading
import time
from pathlib import Path
from queue import SimpleQueue

MEMORY = 1 << 30
# Each guest's workload and data disk.
GUESTS = {"database": ("pgtext", "pgtext-a"), "jvm": ("jvm", "jvm"), "cache": ("redis", "redis-a"),
          "packed": ("nginx", "nginx")}


def wait_for(what, test, limit_s=120, every_s=0.05):
    end = time.time() + limit_s
    while not (result := test()):
        if time.time() > end:
            raise SystemExit(f"no {what} after {limit_s} s")
        time.sleep(every_s)
    return result


def dial(path):
    def attempt():
        connection = socket.socket(socket.AF_UNIX)
        return connection if connection.connect_ex(str(path)) == 0 else connection.close()
    return wait_for(path, attempt)


class Monitor:
    """A QMP connection that keeps every event. `ended` is set once QEMU has hung up."""

    def __init__(self, path):
        self.line = dial(path)
        self.file = self.line.makefile("rw")
        self.events, self.replies, self.ended = [], SimpleQueue(), threading.Event()
        self.file.readline()
        threading.Thread(target=self.read, daemon=True).start()
        self.call("qmp_capabilities")

    def read(self):
        try:
            for message in map(json.loads, self.file.buffer):
                (self.events.append if "event" in message else self.replies.put)(message)
        except ConnectionError:
            pass
        self.ended.set()
        self.replies.put({"return": {}})

    def call(self, command, **arguments):
        named = {key.replace("_", "-"): value for key, value in arguments.items()}
        print(json.dumps({"execute": command, "arguments": named}), file=self.file, flush=True)
        reply = self.replies.get()
        if "error" in reply:
            raise SystemExit(f"{command}: {reply['error']['desc']}")
        return reply["return"]

    def times(self, event):
        stamps = (each["timestamp"] for each in self.events if each["event"] == event)
        return [stamp["seconds"] + stamp["microseconds"] / 1e6 for stamp in stamps]

    def finish_migration(self):
        def status():
            state = self.call("query-migrate")
            return state if state.get("status") in ("completed", "failed") else None
        state = wait_for("end of a migration", status, 900, 0.01)
        if state["status"] == "failed":
            raise SystemExit(f"a migration failed: {state}")
        return state


def overlay(disk, base, base_format):
    subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", "-F", base_format, "-b", base, disk], check=True)


def command(images, disks, guest, stem, ram=None):
    """One copy of a guest. It writes its console to STEM.log, and has a monitor at STEM.watch."""
    backend = f"file,share=on,mem-path={ram}" if ram else "ram"
    return [
        *f"""qemu-system-x86_64 -nodefaults -nic none -display none -accel tcg,tb-size=256 -cpu Nehalem -m {MEMORY}B
        -object memory-backend-{backend},id=ram,size={MEMORY} -machine pc,memory-backend=ram
        -drive file={disks}/{guest}-root.qcow2,if=virtio -drive file={disks}/{guest}-data.qcow2,if=virtio
        -kernel {images}/vmlinuz -initrd {images}/initrd -serial file:{stem}.log
        -qmp unix:{stem}.watch,server=on,wait=off""".split(),
        "-append", f"root=/dev/vda rw console=ttyS0 quiet mitigations=off work={GUESTS[guest][0]}"]


def save(images, guest):
    """Boots a guest, lets its memory fill, and leaves its state in saved/GUEST.stream."""
    saved = images / "saved"
    saved.mkdir(exist_ok=True)
    overlay(saved / f"{guest}-root.qcow2", images / "root.img", "raw")
    overlay(saved / f"{guest}-data.qcow2", images / f"{GUESTS[guest][1]}.img", "raw")
    stem = saved / guest
    with subprocess.Popen(command(images, saved, guest, stem)) as qemu:
        try:
            monitor = Monitor(f"{stem}.watch")
            wait_for(f"full {guest}", lambda: b"READY" in Path(f"{stem}.log").read_bytes(), 1800, 1)
            time.sleep(60)
            monitor.call("stop")
            monitor.call("migrate-set-parameters", max_bandwidth=1 << 40)
            monitor.call("migrate", uri=f"file:{stem}.stream")
            monitor.finish_migration()
        finally:
            qemu.terminate()


def restore(images, guest, stem):
    """Loads the saved state into a copy that was started with `-incoming defer`, and runs it."""
    monitor = Monitor(f"{stem}.watch")
    monitor.call("migrate-incoming", uri=f"file:{images}/saved/{guest}.stream")
    monitor.finish_migration()
    monitor.call("cont")
    return monitor


def fresh_disks(images, disks):
    for guest in GUESTS:
        for disk in f"{guest}-root.qcow2", f"{guest}-data.qcow2":
            overlay(disks / disk, images / "saved" / disk, "qcow2")
