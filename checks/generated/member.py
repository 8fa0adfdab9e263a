"""A guest of a generated family: what its owner does to it, and how its chains and snapshots are read."""
from __future__ import annotations

import json
import os
import time
from random import Random
from typing import Any, Callable
from xml.etree import ElementTree

from guests.guest import DISK_MIB, MIB, Guest, Look, attributes, digest, on, take
from guests.hosts import IMAGES, Fault, until
from guests.zoo import Zoo

from .combinations import ACTIVE, LEAVES, Traits
from .shells import Shells

PASSWORD = "open-sesame"
SECRET = ["--object", "secret,id=key,data=" + PASSWORD]
# The boot sector and the guest's own journal lie below this offset. Owners change only what lies above it.
OWNED_FROM = 6 * MIB
STATES = {"running": "running", "paused": "paused", "shut off": "off", "saved": "saved"}


def layer(path: str, form: str, encrypted: bool) -> dict[str, Any]:
    """QEMU's options for one image."""
    options: dict[str, Any] = {"driver": form, "file": {"driver": "file", "filename": path}}
    if encrypted and form == "raw":
        options.update({"driver": "luks", "key-secret": "key"})
    elif encrypted:
        options["encrypt"] = {"format": "luks", "key-secret": "key"}
    return options


def image_name(options: dict[str, Any]) -> str:
    return "json:" + json.dumps(options)


class Member(Guest):
    def __init__(self, zoo: Zoo, shells: Shells, name: str, traits: Traits, random: Random) -> None:
        super().__init__(zoo, name, zoo.hosts[traits.host])
        self.shells, self.traits, self.random = shells, traits, random
        self.expected = "running"  # The state in which its owner last left it.
        self.named = ""  # The reason for which `waves` has said that it cannot move.
        self.refused_acts: list[str] = []
        self.internal: set[str] = set()
        self.taken_snapshots = 0

    def mib(self) -> int:
        return 32

    # Reading

    def ask(self, command: str, *words: str) -> str:
        return self.shells.ask(self.host, command, self.uuid, *words)

    def chain_of(self, element: ElementTree.Element) -> dict[str, Any]:
        """The chain as libvirt would open it: by the definition as far as that goes, and then by the headers."""
        form = attributes(element, "driver").get("type") or attributes(element, "format").get("type", "raw")
        encrypted = element.find("source/encryption") is not None or element.find("encryption") is not None
        options = layer(self.path_of(element), form, encrypted)
        below = element.find("backingStore")
        if below is not None and form == "qcow2":
            options["backing"] = self.chain_of(below) if len(below) else None
        return options

    def disk_bytes(self, disk: ElementTree.Element, *flags: str) -> bytes:
        if not self.path_of(disk):
            return b""
        copy = self.zoo.scratch(b"")
        on(self.host, "qemu-img", "convert", "-U", *SECRET, *flags, "-O", "raw", image_name(self.chain_of(disk)), copy)
        return take(copy)

    def snapshot_tree(self, name: str) -> ElementTree.Element:
        return ElementTree.fromstring(self.ask("snapshot-dumpxml", name))

    def snapshot_harms(self) -> list[str]:
        """Reads each snapshot without reverting to it."""
        harms = []
        for name, contents in self.snapshots.items():
            try:
                for disk in self.snapshot_tree(name).findall("domain/devices/disk"):
                    target = attributes(disk, "target")["dev"]
                    inside = name in self.internal and disk.get("device") == "disk"
                    data = self.disk_bytes(disk, *(["-l", "snapshot.name=" + name] if inside else []))
                    if digest(data) != contents[target]:
                        harms.append(f"{target} of snapshot {name} has other contents")
            except Fault as fault:
                harms.append(f"snapshot {name} cannot be read: {fault}")
        return harms

    def files(self) -> set[str]:
        """Every file that the guest or one of its snapshots needs, by the definitions and by the images' headers."""
        trees = [self.tree(), self.tree("--inactive"), *map(self.snapshot_tree, self.snapshots)]
        found = {attributes(tree, "memory").get("file", "") for tree in trees}
        disks = [disk for tree in trees for disk in tree.findall(".//devices/disk")]
        found |= {source.get("file", "") for disk in disks for source in disk.iter("source")}
        for path in {self.path_of(disk) for disk in disks if attributes(disk, "driver").get("type") == "qcow2"} - {""}:
            found.update(self.headers(path))
        return found - {""}

    def is_tied_to_its_host(self) -> bool:
        """The manual refuses a guest whose overlay stays on a store, and rests on a local image."""
        top = self.path_of(self.own_disks()[0])
        return not top.startswith(IMAGES) and any(os.path.normpath(it).startswith(IMAGES) for it in self.headers(top))

    def headers(self, path: str) -> list[str]:
        """The chain beneath an image, as its headers give it."""
        chain = json.loads(on(self.host, "qemu-img", "info", "-U", "--backing-chain", "--output=json", path))
        return [image["filename"] for image in chain]

    def look(self) -> Look:
        look = super().look()
        look.facts["checkpoints"] = sorted(self.ask("checkpoint-list", "--name").split())
        for name in self.snapshots.keys() - self.internal:
            if path := attributes(self.snapshot_tree(name), "memory").get("file"):
                look.facts["memory of " + name] = on(self.host, "sha256sum", path).split()[0]
        return look

    def compare(self) -> list[str]:
        return super().compare() + self.snapshot_harms()

    def surprise(self) -> list[str]:
        state = self.state()
        if STATES.get(state) == self.expected:
            return []
        return [f"its owner left it {self.expected}, and it is {state}"]

    def record(self) -> None:
        if harms := self.surprise() or self.snapshot_harms():
            raise Fault("; ".join(harms))
        super().record()

    # Using

    def use(self) -> list[str]:
        """A guest that is shut off is first started paused, to read the chain that libvirt then really opens."""
        if self.before.state != "shut off":
            return super().use()
        found = self.do("start", "--paused").contents()
        if changed := [target for target, data in found.items() if self.before.facts["disk " + target] != data]:
            return ["it starts with other contents in " + ", ".join(changed)]
        return [] if until(self.do("resume").booted, 80) else ["it does not boot"]

    def revert(self) -> list[str]:
        if self.internal and self.internal != self.snapshots.keys():
            # A revert to an internal snapshot would change the image on which the later external ones rest.
            self.snapshots = dict([self.snapshots.popitem()])
        if self.tree().find(".//encryption") is not None:
            return []  # libvirt cannot make an overlay for an encrypted image while the guest is off.
        for name, contents in self.snapshots.items():
            time.sleep(1)  # libvirt names a revert's new overlays by the second.
            found = self.do("snapshot-revert", name, "--paused", "--force").contents()
            if any(found.get(target, data) != data for target, data in contents.items()):
                return [f"it has other contents after a revert to {name}"]
        if self.snapshots:
            self.await_running()
        return []

    # The owner's acts

    def act(self, name: str) -> None:
        """Raises a Fault if the guest comes to harm. An act that is merely refused is only noted."""
        try:
            ACTS[name](self)
            self.expected = LEAVES.get(name, self.expected)
            if self.expected == "paused":
                self.io(lambda: ["flush"])  # Other guests are flushed as a look pauses them.
        except Fault as fault:
            self.refused_acts.append(f"{name}: {fault}")
            if name in LEAVES and self.state() != "shut off":
                self.expected = STATES[self.state()]
            elif self.expected == "running" and self.state() == "paused":
                self.do("resume")
        if harms := self.surprise():
            raise Fault(f"at the act '{name}', {harms[0]}. " + " ".join(self.refused_acts[-1:]))

    def own_disks(self) -> list[ElementTree.Element]:
        return self.tree().findall("devices/disk[@device='disk']")

    def io(self, commands: Callable[[], list[str]]) -> None:
        """Requests to each disk. In an active guest they enter by the guest's own device."""
        for disk in self.own_disks():
            if self.expected not in ACTIVE:
                on(self.host, "qemu-io", *SECRET, "-d", "unmap", image_name(self.chain_of(disk)),
                   *("-c" + command for command in commands()))
                continue
            device = f"/machine/peripheral/{attributes(disk, 'alias')['name']}/virtio-backend"
            for command in commands():
                self.monitor(f'qemu-io -d {device} "{command}"')

    def extent(self, unit: int) -> str:
        length = unit * self.random.choice((1, 2, 7, 24))
        return f"{self.random.randrange(OWNED_FROM, DISK_MIB * MIB - length, unit)} {length}"

    def writes(self) -> list[str]:
        return [f"write -q -P {self.random.randrange(1, 256)} {self.extent(unit)}" for unit in (512, 4096, 65536)]

    def write(self) -> None:
        self.io(lambda: [*self.writes(), "flush"])

    def trim(self) -> None:
        def commands() -> list[str]:
            at = self.random.randrange(OWNED_FROM, DISK_MIB * MIB, 128 << 10)
            return [f"write -q -P 7 {at} 4k", "flush", f"discard -q {at} 128k",
                    "discard -q " + self.extent(128 << 10), "flush"]
        self.io(commands)

    def resize(self, *sizes_mib: int) -> None:
        for disk in self.own_disks():
            for size in sizes_mib:
                if self.expected in ACTIVE:
                    self.do("blockresize", attributes(disk, "target")["dev"], f"{size}M")
                else:
                    on(self.host, "qemu-img", "resize", "--shrink", *SECRET, image_name(self.chain_of(disk)),
                       f"{size}M")

    def beside_its_disk(self, name: str) -> str:
        return f"{self.path_of(self.own_disks()[0]).rpartition('/')[0]}/{self.name}-{name}"

    def scope(self) -> list[str]:
        return ["--config", "--live"] if self.expected in ACTIVE else ["--config"]

    def plug(self, *scope: str) -> None:
        path = self.beside_its_disk("plugged.qcow2")
        on(self.host, "qemu-img", "create", "-q", "-f", "qcow2", path, f"{DISK_MIB}M")
        on(self.host, "qemu-io", path, *("-c" + command for command in self.writes()))
        self.do("attach-disk", path, "vdp", "--subdriver", "qcow2", *scope)

    def copy(self) -> None:
        path = self.beside_its_disk(f"copy{self.random.randrange(10 ** 6)}.img")
        self.do("blockcopy", "vda", path, "--transient-job", "--pivot", "--wait")
        self.write()

    def replace(self) -> None:
        """Puts another file of the same length and age in the image's place, as a restore from a backup does."""
        path = on(self.host, "realpath", self.path_of(self.own_disks()[0]))
        on(self.host, "mv", path, path + ".old")
        on(self.host, "cp", "-a", path + ".old", path)
        self.write()
        on(self.host, "touch", "-r", path + ".old", path)
        on(self.host, "rm", path + ".old")

    def take_snapshot(self, kind: str) -> None:
        self.taken_snapshots += 1
        name = f"{self.name}-s{self.taken_snapshots}"
        flags = {"internal": [], "external": ["--disk-only", "--atomic"],
                 "external-memory": ["--atomic", "--memspec", self.beside_its_disk(name + ".memory")]}[kind]
        try:
            self.snapshot(name, *flags)
        except Fault:
            self.snapshots.pop(name, None)
            raise
        if kind == "internal":
            self.internal.add(name)
        self.write()

    def oldest_snapshot(self) -> str:
        if not self.snapshots:
            raise Fault("it has no snapshot")
        return next(iter(self.snapshots))

    def delete_snapshot(self) -> None:
        name = self.oldest_snapshot()
        self.do("snapshot-delete", name)
        del self.snapshots[name]
        self.internal.discard(name)

    def revert_to_oldest(self) -> None:
        time.sleep(1)  # libvirt names a revert's new overlays by the second.
        self.do("snapshot-revert", self.oldest_snapshot(), "--running", "--force").await_running()
        self.write()

    def await_running(self) -> None:
        self.expected = "running"
        if self.state() == "paused":
            self.do("resume")
        if not (until(self.booted, 80) and self.advances()):
            raise Fault("it does not run")

    def switch_on(self) -> None:
        self.saved_as = ""
        self.do("start").await_running()

    def stop(self) -> None:
        self.off()
        self.expected = "off"

    def restart(self) -> None:
        self.stop()
        self.switch_on()


ACTS: dict[str, Callable[[Member], object]] = {
    "write": Member.write,
    "trim": Member.trim,
    "zero": lambda it: it.io(lambda: ["write -q -z -u " + it.extent(65536), "write -q -z " + it.extent(4096)]),
    "grow": lambda it: it.resize(DISK_MIB + 8),
    "regrow": lambda it: it.resize(OWNED_FROM // MIB, DISK_MIB),
    "internal": lambda it: it.take_snapshot("internal"),
    "external": lambda it: it.take_snapshot("external"),
    "external-memory": lambda it: it.take_snapshot("external-memory"),
    "delete-snapshot": Member.delete_snapshot,
    "revert": Member.revert_to_oldest,
    "checkpoint": lambda it: it.do("checkpoint-create-as", f"c{it.random.randrange(10 ** 6)}"),
    "pull": lambda it: it.do("blockpull", "vda", "--wait"),
    "commit": lambda it: it.do("blockcommit", "vda", "--shallow", "--active", "--pivot", "--wait").write(),
    "copy": Member.copy,
    "replace": Member.replace,
    "plug": lambda it: it.plug(*it.scope()),
    "plug-for-now": lambda it: it.plug("--live"),
    "plug-for-next-boot": lambda it: it.plug("--config"),
    "unplug": lambda it: it.do("detach-disk", "vdb", "--config"),
    "eject": lambda it: it.do("change-media", "hdc", "--eject", "--force", *it.scope()),
    "stop": Member.stop,
    "start": Member.switch_on,
    "restart": Member.restart,
    "save": Member.save,
    "forget-save": lambda it: it.do("managedsave-remove"),
    "pause": lambda it: it.do("suspend"),
    "resume": lambda it: it.do("resume"),
}
