"""Builds the files and guests of one combination, and judges them by `virsh` and `qemu-img` alone."""
from __future__ import annotations

import os
import threading
import uuid
from random import Random
from typing import Callable, Iterable

from guests.guest import BOOT_SECTOR, DISK_MIB, MIB, on, virsh
from guests.hosts import IMAGES, Fault, Host, must, run, until
from guests.zoo import Zoo

from .combinations import DESTINATIONS, DRIVERS, EMPTIED, KEPT, LOCAL, QCOW2_OPTIONS, Combination, Disk
from .member import OWNED_FROM, PASSWORD, SECRET, Member, image_name, layer
from .shells import Shells

TARGET = "target"  # The store to which the emptied store's disks go.
STORES = (KEPT, EMPTIED, TARGET)
ENTERS = {"paused": "pause", "off": "stop", "saved": "save"}


class Workshop:
    """What all families of a hall share: the stores, the boot sector, one secret and blank encrypted images."""

    def __init__(self, zoo: Zoo) -> None:
        self.zoo, self.shells, self.lock = zoo, Shells(), threading.Lock()
        self.folders = {LOCAL: IMAGES, **{store: f"{zoo.shared}/{store}" for store in STORES}}
        self.boot_sector = zoo.assemble(BOOT_SECTOR) + bytes(512)
        self.blanks: dict[str, str] = {}
        secret = str(uuid.uuid4())
        self.encryption = f"<encryption format='luks'><secret type='passphrase' uuid='{secret}'/></encryption>"
        for store in STORES:
            must(["install", "-d", "-m", "777", self.folders[store], self.folders[store] + "/.waves"])
        for host in zoo.hosts.values():
            host.options = "".join(f"&store={store}:{self.folders[store]}" for store in STORES)
            virsh(host, "secret-define", zoo.scratch(f"<secret><uuid>{secret}</uuid></secret>".encode()))
            virsh(host, "secret-set-value", secret, "--plain", "--file", zoo.scratch(PASSWORD.encode()))

    def blank(self, form: str) -> str:
        """LUKS spends seconds on timing its hash, which can also fail. So each format is made once, and copied."""
        with self.lock:
            if form not in self.blanks:
                path = self.zoo.scratch(b"")
                options = ["-f", "luks", "-o", "key-secret=key,iter-time=5"] if form == "luks" else [
                    "-f", "qcow2", "-o", "encrypt.format=luks,encrypt.key-secret=key,encrypt.iter-time=5"]
                create = ["qemu-img", "create", "-q", *SECRET, *options, path, f"{DISK_MIB}M"]
                if not until(lambda: run(create)[0] == 0, 30):
                    must(create)
                self.blanks[form] = path
            return self.blanks[form]


def driver(disk: Disk) -> str:
    return "raw" if disk.form in ("raw", "luks") else "qcow2"


class Family:
    def __init__(self, workshop: Workshop, seed: int, combination: Combination) -> None:
        self.workshop, self.zoo, self.seed, self.combination = workshop, workshop.zoo, seed, combination
        self.name = f"f{combination.number}"
        self.members = [Member(self.zoo, workshop.shells, self.name + letter, traits,
                               Random(f"{seed}/{self.name}{letter}"))
                        for letter, traits in zip("abc", combination.guests)]
        self.made: dict[tuple[str, str], Host] = {}  # Who made each file, by its host or "" and its path.
        self.strangers: dict[tuple[Host, str], str] = {}  # The digests of the destinations' own files.
        self.failure = ""
        self.evidence = ""

    # Building

    def place(self, host: Host, storage: str, name: str) -> str:
        folder = self.workshop.folders[storage]
        if self.combination.subfolder:
            folder += "/" + self.name
            on(host, "install", "-d", "-o", "nobody", "-m", "755", folder)
        return f"{folder}/{name}"

    def is_new(self, host: Host, path: str) -> bool:
        key = (host.name if path.startswith(IMAGES) else "", path)
        new = key not in self.made
        self.made.setdefault(key, host)
        return new

    def image(self, host: Host, disk: Disk, name: str, below: tuple[str, Disk] | None) -> tuple[str, Disk]:
        """Makes an image with data of its own, unless the host already sees it."""
        path = self.place(host, disk.storage, f"{name}.{'img' if driver(disk) == 'raw' else 'qcow2'}")
        known_as = path.replace(name + ".", name + "-link.") if disk.linked else path
        if not self.is_new(host, path):
            return known_as, disk
        encrypted = "luks" in disk.form
        opened = image_name(layer(path, driver(disk), encrypted))
        backing = []
        if below:
            named = os.path.relpath(below[0], os.path.dirname(path)) if self.combination.relative else below[0]
            backing = ["-u", "-b", named, "-F", driver(below[1])]
        if encrypted:
            on(host, "cp", self.workshop.blank(disk.form), path)
            if below:
                on(host, "qemu-img", "rebase", *SECRET, *backing, opened)
        else:
            options = ["-o", QCOW2_OPTIONS[disk.options]] if QCOW2_OPTIONS.get(disk.options) else []
            length = DISK_MIB * MIB + 1536 * (disk.options == "odd")
            if disk.options == "disguised":
                on(host, "qemu-img", "create", "-q", "-f", "qcow2", "-u", "-b", "/inner", "-F", "raw", path, "1G")
                on(host, "truncate", "-s", str(length), path)
            else:
                on(host, "qemu-img", "create", "-q", "-f", disk.form, *options, *backing, path, str(length))
        if disk.linked:
            on(host, "ln", "-s", os.path.basename(path), known_as)
        on(host, "chmod", "644", path)
        random = Random(f"{self.seed}/{name}/{host.name if self.combination.relation == 'namesakes' else ''}")
        writes = [(random.randrange(OWNED_FROM, (DISK_MIB - 1) * MIB, 4096), random.randbytes(256 << 10))]
        if not below and disk.options != "disguised":
            writes += [(0, self.workshop.boot_sector), (DISK_MIB * MIB - 4096, random.randbytes(4096))]
        commands = [f"-cwrite -q -s {self.zoo.scratch(data)} {at} {len(data)}" for at, data in writes]
        commands[:0] = {"compressed": ["-cwrite -q -c -P 3 8M 1M"],
                        "odd": [f"-cwrite -q -P 3 {DISK_MIB}M 1536"]}.get(disk.options, [])
        on(host, "qemu-io", *SECRET, opened, *commands)
        return known_as, disk

    def build(self) -> None:
        first: tuple[str, Disk] | None = None
        for member in self.members:
            below = first if self.combination.relation in ("golden", "template-vm") else None
            for depth, base in enumerate([] if below else self.combination.bases):
                below = self.image(member.host, base, f"{self.name}-base{depth}", below)
            for number, disk in enumerate(member.traits.disks):
                made = self.image(member.host, disk, f"{member.name}-{number}", None if number else below)
                first = first or made
                xml = member.disk_xml(made[0], driver(disk), self.workshop.encryption if "luks" in disk.form else "")
                member.devices += xml.replace("<driver ", f"<driver discard='unmap' {DRIVERS[disk.driver]} ")
            if member.traits.iso:
                path = self.place(member.host, member.traits.iso, self.name + ".iso")
                if self.is_new(member.host, path):
                    member.file(path, Random(f"{self.seed}/{self.name}").randbytes(300 << 10))
                member.devices += (f"<disk type='file' device='cdrom'><driver name='qemu' type='raw'/>"
                                   f"<source file='{path}'/><target dev='hdc'/><readonly/></disk>")
            member.start()
            for act in filter(None, [*member.traits.history, ENTERS.get(member.traits.state)]):
                member.act(act)
            if member.refused_acts:
                raise Fault(f"{member.name}: {member.refused_acts[0]}")
        if self.combination.taken:
            self.take_names()

    def take_names(self) -> None:
        """Gives the destinations files of their own under the names that the family's files would get."""
        emptied, target = self.workshop.folders[EMPTIED], self.workshop.folders[TARGET]
        for (_, path), maker in self.made.items():
            if path.startswith(self.workshop.folders[KEPT]):
                continue
            data = self.zoo.scratch(b"another's file")
            if self.combination.taken == "equal":
                on(maker, "cp", path, data)
            there = path.replace(emptied, target)
            for host in (self.zoo.hosts[name] for name in DESTINATIONS):
                if run(host.enter("-m") + ["test", "-e", there])[0]:
                    if self.combination.subfolder:
                        on(host, "install", "-d", "-o", "nobody", "-m", "755", os.path.dirname(there))
                    on(host, "install", "-m", "644", data, there)
                    self.strangers[host, there] = on(host, "sha256sum", there)

    # Judging

    def test(self, step: str, check: Callable[[Member], list[str] | None], members: Iterable[Member] = ()) -> None:
        """Keeps the family's first failure, since later ones mostly follow from it."""
        for member in members or self.members:
            if self.failure:
                return
            try:
                harms = check(member)
            except Fault as fault:
                harms = [str(fault)]
            if harms:
                self.failure = f"{step}, {member.name} on {member.host.name}: " + "; ".join(harms)

    def compare(self, step: str) -> None:
        self.test(step, Member.compare)
        for (host, path), was in self.strangers.items():
            if not self.failure and run(host.enter("-m") + ["sha256sum", path])[1] != was:
                self.failure = f"{step}, {host.name}'s own file {path} has changed or is gone"

    def left_on_the_emptied_store(self, member: Member) -> list[str]:
        if member.host is member.home:
            return []
        folder = self.workshop.folders[EMPTIED]
        return [f"it still needs {path}" for path in sorted(member.files())
                if os.path.normpath(path).startswith(folder)]

    def use(self, step: str) -> None:
        """Clones go first, since to use the first guest may change the image on which they rest."""
        for member in reversed(self.members):
            self.test(step, lambda it: it.use() or it.revert(), [member])
            run(member.host.client() + ["destroy", member.uuid])
