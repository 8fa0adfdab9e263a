"""One guest: how it is built, and how it is compared with what it was, by `virsh` and `qemu-img` alone."""
from __future__ import annotations

import hashlib
import os
import re
import struct
import time
import uuid
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Callable, Iterable, NamedTuple
from xml.etree import ElementTree

from .accelerator import uses_kvm
from .hosts import IMAGES, Fault, Host, must, run, until

if TYPE_CHECKING:
    from .zoo import Zoo

SOURCES, DESTINATIONS = ("a1", "a2"), ("b1", "b2")
MIB = 1 << 20
DISK_MIB = 16
MOVED, REFUSED, LEFT, HARMED, UNCHECKED = "moved intact", "refused beforehand", "left behind", "HARMED", "not checked"

# The guest. It counts its boots in sector 1, and then fills one sector of a journal four times a second.
# At 0x600 it keeps a mark, its boots, a number that is new at each boot, and how many sectors it has written.
MARK, JOURNAL, JOURNAL_END = 0x216f6f7a, 1 * MIB, 5 * MIB
BOOT_SECTOR = f"""
        .code16
        xor %ax, %ax; mov %ax, %ds; mov %ax, %ss; mov $0x7c00, %sp; sti
        mov $0x4200, %ax; mov $1, %ebx; call disk
        incl 0x1000; mov 0x1000, %eax; mov %eax, 0x604
        mov $0x4300, %ax; call disk
        rdtsc; mov %eax, 0x608; mov %eax, 0x1004
        movl $0, 0x60c; movl ${MARK}, 0x600
again:  hlt; hlt; hlt; hlt
        mov 0x60c, %ebx; mov %ebx, 0x1000; add ${JOURNAL // 512}, %ebx
        cmp ${JOURNAL_END // 512}, %ebx; jae again
        mov $0x4300, %ax; call disk; jc again
        incl 0x60c
        mov $0x3f8, %dx; mov $0x2e, %al; out %al, %dx
        cmpl $SLEEP_AT, 0x60c; jne again
        mov $0x604, %dx; mov $0x2400, %ax; out %ax, %dx  # ACPI S3
        jmp again
disk:   movl $0x10010, 0x700; movl $0x1000, 0x704; mov %ebx, 0x708; movl $0, 0x70c
        mov $0x700, %si; mov $0x80, %dl; int $0x13; ret
        .org 510; .word 0xaa55
"""
# As much of a Linux kernel's header as QEMU needs. It runs the disk's first sector.
KERNEL = """
        .code16
        .org 0x1f1; .byte 1
        .org 0x200; jmp go; .ascii "HdrS"; .word 0x202
        .org 0x211; .byte 1
        .org 0x270
go:     xor %ax, %ax; mov %ax, %es; sti
        mov $0x201, %ax; mov $1, %cx; mov $0x80, %dx; mov $0x7c00, %bx; int $0x13
        ljmp $0, $0x7c00
        .org 0x1000
"""


def digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def virsh(host: Host, *words: str) -> str:
    return must(host.client() + list(words))


def on(host: Host, *words: str) -> str:
    """Runs a program with that host's own view of the files."""
    return must(host.enter("-m") + list(words))


def domains(host: Host) -> dict[str, str]:
    """Each domain's name, by its UUID."""
    rows = virsh(host, "list", "--all", "--uuid", "--name").splitlines()
    return {row.split(None, 1)[0]: row.split(None, 1)[1].strip() for row in rows if row.strip()}


class Memory(NamedTuple):
    boots: int
    identity: int
    written: int
    clock: int


@dataclass
class Look:
    """What can be seen of a guest on one host. `facts` must be the same after a move."""
    state: str
    facts: dict[str, object]
    memory: Memory | None


class Guest:
    """A kind adds devices to a guest, starts it, and leaves it in the state in which it is to be moved."""

    def __init__(self, zoo: Zoo, name: str, host: Host) -> None:
        self.zoo, self.name, self.host, self.home = zoo, name, host, host
        self.uuid = str(uuid.uuid4())
        self.devices = self.os = self.more = ""
        self.disks = 0
        self.only_to = ""  # The one destination that it may go to, if any.
        self.sleep_at = 0
        self.serial_log = ""
        self.marker = b""  # What a UEFI guest has in a variable and in its TPM.
        self.password = ""
        self.snapshots: dict[str, dict[str, str]] = {}
        self.saved: Memory | None = None
        self.saved_as = ""
        self.before = Look("", {}, None)
        self.starts = 0
        self.may_meet_fence = False  # A host that boots tries to autostart it, and QEMU ends at the move's option.
        self.told = self.said = ""  # What the mover said of it before the moves, and after them.
        self.moving = False
        self.may_be_barred = False  # In mid-move, its definition may have the disk that keeps it from starting.
        self.result = UNCHECKED, "the checks ended early"

    # Setting up

    def local(self, suffix: str = ".qcow2") -> str:
        return f"{IMAGES}/{self.name}{suffix}"

    def shared(self, suffix: str = ".qcow2") -> str:
        return f"{self.zoo.shared}/{self.name}{suffix}"

    def file(self, path: str, data: bytes) -> str:
        on(self.host, "install", "-D", "-m", "644", self.zoo.scratch(data), path)
        return path

    def image(self, path: str, form: str = "qcow2", backing: str = "", encrypted: bool = False) -> str:
        """Makes a bootable image, with random data of its own in each layer. `backing` is a qcow2 image."""
        if not path.startswith("/dev/"):
            options = ["-b", backing, "-F", "qcow2"] if backing else []
            if encrypted:
                options += self.secret_option() + ["-o", "key-secret=key,iter-time=50" if form == "raw" else
                                                   "encrypt.format=luks,encrypt.key-secret=key,encrypt.iter-time=50"]
            if not self.exists(os.path.dirname(path)):
                on(self.host, "install", "-d", "-o", "nobody", os.path.dirname(path))
            create = ["qemu-img", "create", "-q", "-f", "luks" if encrypted and form == "raw" else form, *options,
                      path, f"{DISK_MIB}M"]
            if not until(lambda: run(self.host.enter("-m") + create)[0] == 0, 10 if encrypted else 0):
                on(self.host, *create)  # LUKS times its hash, which can fail on a coarse clock.
            on(self.host, "chmod", "644" if path.startswith(self.zoo.shared) else "600", path)
        writes = [(self.zoo.next_offset(), os.urandom(256 << 10))]
        if not backing:
            writes += [(0, self.zoo.assemble(BOOT_SECTOR, self.sleep_at) + bytes(512)),
                       (DISK_MIB * MIB - 4096, os.urandom(4096))]
        commands = [f"-cwrite -q -s {self.zoo.scratch(data)} {at} {len(data)}" for at, data in writes]
        on(self.host, "qemu-io", *self.opening(path, form, encrypted), *commands)
        return path

    def exists(self, path: str) -> bool:
        return run(self.host.enter("-m") + ["test", "-e", path])[0] == 0

    def disk_xml(self, source: str, form: str = "qcow2", more: str = "") -> str:
        """`source` is a file, a device, or POOL/VOLUME."""
        if source.startswith("/"):
            sort, where = ("block", f"dev='{source}'") if source.startswith("/dev/") else ("file", f"file='{source}'")
        else:
            sort, where = "volume", "pool='{}' volume='{}'".format(*source.split("/"))
        self.disks += 1
        return (f"<disk type='{sort}' device='disk'><driver name='qemu' type='{form}'/><source {where}>{more}</source>"
                f"<target dev='vd{chr(96 + self.disks)}' bus='virtio'/></disk>")

    def attach(self, source: str, form: str = "qcow2", more: str = "") -> Guest:
        self.devices += self.disk_xml(source, form, more)
        return self

    def disk(self, path: str, form: str = "qcow2", backing: str = "") -> Guest:
        return self.attach(self.image(path, form, backing), form)

    def chain(self) -> Guest:
        base = self.image(self.local("-base.qcow2"))
        return self.disk(self.local(), backing=self.image(self.local("-patched.qcow2"), backing=base))

    def cd(self, path: str = "", target: str = "hdc") -> Guest:
        source = f"<source file='{self.file(path, os.urandom(MIB))}'/>" if path else ""
        self.devices += (f"<disk type='file' device='cdrom'><driver name='qemu' type='raw'/>{source}"
                         f"<target dev='{target}'/><readonly/></disk>")
        return self

    def secret(self, hosts: Iterable[Host]) -> str:
        """Defines a passphrase on these hosts, and returns the element that names it."""
        self.password, name = uuid.uuid4().hex, uuid.uuid4()
        for host in hosts:
            virsh(host, "secret-define", self.zoo.scratch(f"<secret><uuid>{name}</uuid></secret>".encode()))
            virsh(host, "secret-set-value", str(name), "--plain", "--file", self.zoo.scratch(self.password.encode()))
        return f"<encryption format='luks'><secret type='passphrase' uuid='{name}'/></encryption>"

    def uefi_and_tpm(self) -> Guest:
        self.marker = uuid.uuid4().hex.encode()
        template, nvram = "/usr/share/OVMF/OVMF_VARS_4M.fd", f"/var/lib/libvirt/qemu/nvram/{self.name}_VARS.fd"
        name = "Zoo\0".encode("utf-16-le")
        variable = struct.pack("<HBxI28xII16s", 0x55aa, 0x3f, 7, len(name), len(self.marker), uuid.uuid4().bytes)
        variable += name + self.marker
        store = Path(template).read_bytes()
        self.file(nvram, store[:100] + variable + store[100 + len(variable):])
        state = f"/var/lib/libvirt/swtpm/{self.uuid}/tpm2"
        self.file(state + "/tpm2-00.permall", self.zoo.tpm_holding(self.marker))
        on(self.host, "chown", "-R", "tss:tss", state)
        self.os += ("<loader readonly='yes' type='pflash'>/usr/share/OVMF/OVMF_CODE_4M.fd</loader>"
                    f"<nvram template='{template}'>{nvram}</nvram>")
        self.devices += "<tpm model='tpm-crb'><backend type='emulator' version='2.0'/></tpm>"
        return self

    def xml(self) -> str:
        sort, features = ("kvm", "") if uses_kvm() else ("qemu", "<tcg><tb-cache unit='MiB'>16</tb-cache></tcg>")
        return self.zoo.scratch(f"""<domain type='{sort}'><name>{self.name}</name><uuid>{self.uuid}</uuid>
          <title>The {self.name} guest</title><description>Ask its owner first.</description>
          <metadata><z:owner xmlns:z='urn:zoo' ticket='{self.uuid[:8]}'>team 7</z:owner></metadata>
          <memory unit='MiB'>{self.mib()}</memory>{self.more}
          <os><type arch='x86_64' machine='{"q35" if self.marker else "pc"}'>hvm</type>{self.os}</os>
          <features><acpi/>{features}</features>
          <devices><controller type='usb' model='none'/><memballoon model='none'/>{self.devices}</devices>
        </domain>""".encode())

    def mib(self) -> int:
        return 128 if self.marker else 64

    def start(self, transient: bool = False) -> Guest:
        virsh(self.host, "create" if transient else "define", self.xml())
        if not transient:
            self.do("start")
        if not until(self.booted, 90):
            raise Fault(f"{self.name} does not boot")
        return self

    def do(self, command: str, *words: str) -> Guest:
        self.ask(command, *words)
        return self

    def off(self) -> Guest:
        return self.do("suspend").do("destroy")

    def save(self, paused: bool = False) -> Guest:
        self.saved, self.saved_as = self.do("suspend").memory(), "paused" if paused else "running"
        return self.do("managedsave", "--" + self.saved_as)

    def snapshot(self, name: str, *flags: str) -> Guest:
        """Takes a snapshot and notes the disks' contents. A guest that ran then writes some more."""
        runs = self.state() == "running"
        if runs:
            self.do("suspend")
        self.snapshots[name] = self.contents()
        self.do("snapshot-create-as", name, "Taken by hand", *flags)
        if runs and not self.do("resume").advances():
            raise Fault(f"{self.name} hangs after its snapshot")
        return self

    # Looking

    def ask(self, command: str, *words: str) -> str:
        return virsh(self.host, command, self.uuid, *words)

    def monitor(self, line: str) -> str:
        return self.ask("qemu-monitor-command", "--hmp", line)

    def info(self) -> dict[str, str]:
        rows = (row.partition(":") for row in self.ask("dominfo").splitlines())
        return {key: value.strip() for key, _, value in rows}

    def state(self) -> str:
        info = self.info()
        if self.sleep_at and info["State"] in ("running", "paused") and "suspended" in self.monitor("info status"):
            return "pmsuspended"  # After a migration only QEMU knows that the guest sleeps.
        return "saved" if info["State"] == "shut off" and info["Managed save"] == "yes" else info["State"]

    def tree(self, *flags: str) -> ElementTree.Element:
        tree = ElementTree.fromstring(self.ask("dumpxml", *flags))
        for disk in tree.findall("devices/disk") if self.may_be_barred else ():
            if attributes(disk, "source").get("file", "").startswith("/proc/waves: "):
                tree.findall("devices")[0].remove(disk)
        return tree

    def memory(self) -> Memory | None:
        def words(address: int, count: int) -> list[int]:
            text = self.monitor(f"xp/{count}wx {address}")
            return [int(word, 16) for word in re.findall(r"0x([0-9a-f]{8})\b", text)]
        mark, boots, identity, written = words(0x600, 4)
        return Memory(boots, identity, written, words(0x46c, 1)[0]) if mark == MARK else None

    def booted(self) -> bool:
        """UEFI does not run a boot sector, so such a guest has booted once its firmware has read the disk."""
        if self.marker:
            return not re.search(r"rd_req 0\b", self.ask("domblkstat", "vda"))
        memory = self.memory()
        return memory is not None and memory.written > 0

    def advances(self) -> bool:
        def written() -> int:
            memory = self.memory()
            return memory.written if memory else 0
        first = written()
        return bool(self.marker) or until(lambda: written() > first, 20)

    def times_started(self) -> int:
        """Counts each QEMU under its name, but for the stand-in with which a destination has libvirt call it saved.

        That has no disk and 16 MiB, and so can be no guest here. Each attempt has one.
        """
        logs = (Path(f"{host.home}/log/libvirt/qemu/{self.name}.log") for host in self.zoo.hosts.values())
        launches = [launch for log in logs if log.exists()
                    for launch in log.read_bytes().split(b": starting up libvirt")[1:]]
        empty = sum(bool(re.search(rb"(?m)^-m (size=16384k|16) ", launch))  # The second is libvirt 9.0's spelling.
                    and not re.search(rb"(?m)^-(blockdev|drive|kernel|incoming)", launch) for launch in launches)
        fenced = sum(bool(re.search(rb"(?m)^\S*qemu\S*: -waves: .*: invalid option$", launch)) for launch in launches)
        return len(launches) - (empty + fenced * self.may_meet_fence if self.saved_as else 0)

    def read(self, path: str) -> bytes:
        copy = self.zoo.scratch(b"")
        on(self.host, "cp", path, copy)
        return take(copy)

    def secret_option(self) -> list[str]:
        return ["--object", "secret,id=key,data=" + self.password]

    def opening(self, path: str, form: str, encrypted: bool) -> list[str]:
        if not encrypted:
            return ["-f", form, path]
        driver = "driver=luks,key-secret=key" if form == "raw" else f"driver={form},encrypt.key-secret=key"
        return self.secret_option() + ["--image-opts", f"{driver},file.filename={path}"]

    def path_of(self, disk: ElementTree.Element) -> str:
        source = attributes(disk, "source")
        if "volume" in source:
            virsh(self.host, "pool-refresh", source["pool"])
            return virsh(self.host, "vol-path", source["volume"], source["pool"])
        return source.get("file") or source.get("dev") or ""

    def disk_bytes(self, disk: ElementTree.Element) -> bytes:
        """What the guest would read, by whatever path and format its definition now gives."""
        path = self.path_of(disk)
        if not path:
            return b""
        copy = self.zoo.scratch(b"")
        on(self.host, "qemu-img", "convert", "-U", "-O", "raw", *self.opening(
            path, attributes(disk, "driver").get("type", "raw"), disk.find(".//encryption") is not None), copy)
        return take(copy)

    def contents(self, *flags: str, writes: bool = False) -> dict[str, str]:
        """A digest of each disk. That of a guest which `writes` leaves out its journal."""
        found = {}
        for disk in self.tree(*flags).findall("devices/disk"):
            target, data = attributes(disk, "target")["dev"], self.disk_bytes(disk)
            found[target] = digest(data[:JOURNAL] + data[JOURNAL_END:] if writes and target == "vda" else data)
        return found

    def lost_writes(self, memory: Memory) -> int:
        data = self.disk_bytes(self.tree().findall("devices/disk/target[@dev='vda']/..")[0])
        return sum(struct.unpack_from("<II", data, JOURNAL + 512 * i) != (i, memory.identity)
                   for i in range(memory.written))

    def definition(self, writes: bool, *flags: str) -> dict[str, object]:
        tree = self.tree(*flags)
        facts: dict[str, object] = {
            tag: tree.findtext(tag) for tag in ("name", "title", "description", "memory", "vcpu", "os/cmdline")}
        facts["metadata"] = [(item.attrib, item.text) for item in tree.findall("metadata/{urn:zoo}owner")]
        facts["devices"] = sorted(item.tag for item in tree.findall("devices/*"))
        facts["VNC port"] = attributes(tree, "devices/graphics").get("port")
        facts["encryption"] = sum(disk.find(".//encryption") is not None for disk in tree.findall("devices/disk"))
        facts.update({"disk " + target: data for target, data in self.contents(*flags, writes=writes).items()})
        files = {part: tree.findtext("os/" + part) for part in ("kernel", "initrd")}
        if self.marker:
            files["NVRAM"] = tree.findtext("os/nvram") or "/nonexistent"
            files["TPM state"] = f"/var/lib/libvirt/swtpm/{self.uuid}/tpm2/tpm2-00.permall"
        for part, path in files.items():
            if path and self.exists(path):
                data = self.read(path)
                facts[part] = digest(data) if part in ("kernel", "initrd") else self.marker in data
        return facts

    def look(self) -> Look:
        """A running guest is paused meanwhile, so that its disks hold still."""
        state, info = self.state(), self.info()
        active, runs = state not in ("shut off", "saved"), state == "running"
        writes = (self.before.state or state) == "running"
        if runs:
            self.do("suspend")
        try:
            facts = self.definition(writes)
            if active and info["Persistent"] == "yes":
                stored = self.definition(writes, "--inactive")
                facts.update({"next boot's " + key: fact for key, fact in stored.items()})
            facts.update(autostart=info["Autostart"], persistence=info["Persistent"])
            facts["snapshots"] = sorted(" ".join(row.split()) for row in self.ask(
                "snapshot-list", "--parent").splitlines())
            facts["current snapshot"] = run(self.host.client() + ["snapshot-current", self.uuid, "--name"])[1] \
                if self.snapshots else ""
            memory = self.memory() if active else None
            if memory:
                facts["record of writes"] = self.lost_writes(memory)
        finally:
            if runs:
                self.do("resume")
        return Look(state, facts, memory)

    def record(self) -> None:
        self.before = Look("", {}, None)  # A look goes by the state in any earlier record.
        self.before, self.starts = self.look(), self.times_started()
        facts = self.before.facts
        if facts.get("record of writes") or self.marker and not (facts.get("NVRAM") and facts.get("TPM state")):
            raise Fault(f"{self.name} is unsound before any move")

    # Checking

    def compare(self) -> list[str]:
        """How it differs from its record."""
        was, state = self.before, self.state()
        if state != was.state:
            return [f"was {was.state}, is {state}"]
        found = ["it was started"] if state in ("shut off", "saved") and self.times_started() != self.starts else []
        now = self.look()
        changed = [key for key, fact in was.facts.items() if now.facts.get(key) != fact]
        changed = [key for key in changed if key.removeprefix("next boot's ") not in set(changed) - {key}]
        if changed:
            found.append("lost or changed: " + ", ".join(changed))
        if was.memory and not (now.memory and now.memory[:2] == was.memory[:2]):
            found.append("it was rebooted, or lost its memory")
        elif state != "running" and now.memory != was.memory:
            found.append("it ran meanwhile")
        elif self.marker and state in ("running", "paused") and self.host is not self.home and self.booted():
            found.append("it was rebooted")
        return found

    def use(self) -> list[str]:
        """Boots, restores, resumes or wakes it, and sees it write."""
        state = self.before.state
        if state == "pmsuspended":
            memory = self.memory()
            self.do("dompmwakeup")
            return [] if until(lambda: self.memory() != memory, 20) else ["it does not wake"]
        if state == "shut off" and not until(self.do("start").booted, 80):
            return ["it does not boot"]
        if state == "saved":
            if self.do("start").state() != self.saved_as:
                return [f"was saved {self.saved_as}, comes back {self.state()}"]
            memory = self.memory()
            if self.booted() if self.marker else not (memory and self.saved and memory[:2] == self.saved[:2]):
                return ["it does not come back from where it was saved"]
        if self.state() == "paused":
            self.do("resume")
        if not self.advances():
            return ["it hangs, or cannot write its disk"]
        if self.serial_log:
            path = attributes(self.tree(), "devices/serial/source").get("path", self.serial_log)
            size = len(self.read(path))
            if not until(lambda: len(self.read(path)) > size, 10):
                return ["its serial log does not grow"]
        if state != "shut off" and self.info()["Persistent"] == "yes":
            if not until(self.off().do("start").booted, 80):
                return ["it does not boot again"]
        return []

    def revert(self) -> list[str]:
        for name, contents in self.snapshots.items():
            time.sleep(1)  # libvirt names a revert's new overlays by the second.
            self.do("snapshot-revert", name)
            if self.contents() != contents:
                return [f"snapshot {name} has other contents"]
        if self.snapshots:
            self.do("start" if self.state() == "shut off" else "resume")
            if not (until(self.booted, 80) and self.advances()):
                return ["it does not run after a revert"]
        return []

    def find(self, listed: dict[str, dict[str, str]]) -> bool:
        """Whether it is on exactly one host, and can be checked there."""
        places = [name for name, found in listed.items() if self.uuid in found or self.name in found.values()]
        if self.moving and self.home.name in places:
            self.result = LEFT, "still moving when the time was up"
        elif len(places) != 1:
            self.result = HARMED, "it is on " + (" and ".join(places) or "no host")
        elif self.uuid not in listed[places[0]]:
            self.result = HARMED, "it has another UUID"
        else:
            self.host = self.zoo.hosts[places[0]]
            return True
        return False

    def passes(self, test: Callable[[], list[str]]) -> bool:
        try:
            harms = test()
        except Fault as fault:
            harms = [str(fault)]
        if harms:
            self.result = HARMED, f"on {self.host.name}: " + "; ".join(harms)
        return not harms

    def unharmed(self) -> tuple[str, str]:
        if self.host.name in DESTINATIONS:
            return (MOVED, "") if self.only_to in ("", self.host.name) else (HARMED, "it went to a forbidden host")
        return (REFUSED, self.told) if self.told else (LEFT, self.said)


def attributes(parent: ElementTree.Element, path: str) -> dict[str, str]:
    found = parent.find(path)
    return {} if found is None else found.attrib


def take(path: str) -> bytes:
    data = Path(path).read_bytes()
    os.unlink(path)
    return data
