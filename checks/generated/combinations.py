"""Draws a family of guests from a seed. It draws only what libvirt and QEMU can do where nothing migrates."""
from __future__ import annotations

from dataclasses import dataclass, field
from random import Random

SOURCES, DESTINATIONS = ("a1", "a2"), ("b1", "b2")
# Where an image lies: on its host, on a store that stays, or on a store that the evacuation empties.
LOCAL, KEPT, EMPTIED = "local", "kept", "emptied"
QCOW2_OPTIONS = {"": "", "small": "cluster_size=4k", "subclusters": "extended_l2=on,cluster_size=128k",
                 "v2": "compat=0.10", "lazy": "lazy_refcounts=on", "preallocated": "preallocation=metadata",
                 "large": "cluster_size=2M,refcount_bits=8", "compressed": "compression_type=zstd"}
# A raw image may be no whole number of pages long, and a guest may keep a qcow2 image of its own on a data disk.
RAW_OPTIONS = ("odd", "disguised")
DRIVERS = {"": "", "direct": "cache='none'", "unmaps-zeros": "detect_zeroes='unmap'",
           "copies-on-read": "copy_on_read='on'"}
ACTIVE = ("running", "paused")
# The state in which an act leaves a guest. Every other act leaves the state as it was.
LEAVES = {"stop": "off", "start": "running", "restart": "running", "save": "saved", "pause": "paused",
          "resume": "running", "forget-save": "off", "revert": "running"}


def weighted(random: Random, **weights: float) -> str:
    return random.choices(list(weights), list(weights.values()))[0].replace("_", "-")


@dataclass
class Disk:
    form: str  # raw, qcow2, luks or qcow2-luks
    storage: str
    options: str = ""  # One of QCOW2_OPTIONS or RAW_OPTIONS.
    driver: str = ""  # One of DRIVERS.
    linked: bool = False  # Whether it is named through a symbolic link.

    def __str__(self) -> str:
        words = self.form, self.options, self.driver, "linked" if self.linked else ""
        return ":".join(filter(None, words)) + "@" + self.storage


@dataclass
class Traits:
    """One guest."""
    host: str
    disks: list[Disk]
    iso: str = ""  # The storage of its ISO, which the whole family shares.
    history: list[str] = field(default_factory=list)  # Acts on the running guest, before any agent sees it.
    state: str = "running"
    acts: list[str] = field(default_factory=list)  # Acts while it has a seed.
    later_acts: list[str] = field(default_factory=list)  # Acts at its destination, before the return.
    course: str = "moves"

    def __str__(self) -> str:
        words = {"on": self.host, "disks": "+".join(map(str, self.disks)), "iso": self.iso,
                 "history": ",".join(self.history), "state": self.state, "acts": ",".join(self.acts),
                 "course": self.course, "later": ",".join(self.later_acts)}
        return " ".join(f"{key}={value}" for key, value in words.items() if value)


@dataclass
class Combination:
    """A family. Its `relation` says what the guests' first disks rest on.

    alone        There is one guest, which rests on `bases`, if any.
    template     All rest on `bases`. If those are local, each host has an equal copy.
    namesakes    The same, but the hosts' copies differ.
    golden       The others rest on the image that the first guest's external snapshot froze.
    template-vm  The others rest on the disk of the first guest, which stays shut off.
    """
    number: int
    relation: str
    bases: list[Disk]  # From the bottom of the chain up.
    guests: list[Traits]
    relative: bool  # Whether an overlay's header names its backing image by a relative path.
    subfolder: bool
    taken: str  # What the destinations have under the names of the family's files: "", "other" or "equal" bytes.
    held: bool  # Whether the seeds stand still while the owners act.

    def __str__(self) -> str:
        words = [f"relation={self.relation}", self.bases and "bases=" + "<".join(map(str, self.bases)),
                 self.relative and "relative", self.subfolder and "subfolder", self.taken and "taken=" + self.taken,
                 self.held and "held"]
        return "\n".join([" ".join(word for word in words if word), *map(str, self.guests)])


@dataclass
class Itinerary:
    """What a seed decides for its whole hall."""
    held_by: str  # What holds the seeds while the owners of held families act: "pause", or "dead-agents".
    hops: bool  # Whether the guests also change hosts within the second hall.
    deletes_at_once: bool  # Whether set-aside images are deleted after each step, or only after the return.

    @staticmethod
    def draw(seed: int) -> Itinerary:
        random = Random(f"{seed}/hall")
        return Itinerary(weighted(random, pause=2, dead_agents=1), random.random() < 0.4, random.random() < 0.7)


class Owner:
    """Draws one guest's acts, and follows what they do to it so that each next act is possible."""

    def __init__(self, random: Random, traits: Traits, relation: str, has_backing: bool, is_base: bool) -> None:
        self.random, self.disks, self.has_backing, self.is_base = random, traits.disks, has_backing, is_base
        self.has_iso, self.is_alone = bool(traits.iso), relation == "alone"
        self.rearranged = False  # Whether it has other disks than at first. Its snapshots then stay as they are.
        self.state = "running"
        self.snapshots: list[str] = []
        self.has_checkpoint = False

    def possible(self) -> dict[str, float]:
        if self.state == "saved":
            return {"start": 3, "forget-save": 1}
        active, kinds = self.state in ACTIVE, {"internal" if it == "internal" else "external" for it in self.snapshots}
        forms = {disk.form for disk in self.disks}
        plain = not forms & {"luks", "qcow2-luks"}
        acts = {"write": 3.0, "trim": 3.0, "zero": 1.0}
        if self.has_iso:
            acts["eject"] = 3
        if not self.rearranged and not self.has_checkpoint:
            acts.update(self.rearrangements(plain))
            if forms == {"qcow2"} and kinds != {"external"}:
                acts["internal"] = 4
            if active or plain:
                acts["external"] = 0.5 if "internal" in kinds else 3
            if self.state == "running" and "internal" not in kinds:  # It leaves a paused guest's disks inactive.
                acts["external-memory"] = 2
        if active and not self.snapshots and not self.rearranged and forms <= {"qcow2", "qcow2-luks"} \
                and all(disk.options != "v2" for disk in self.disks):
            acts["checkpoint"] = 1
        if not self.has_checkpoint and not self.snapshots:
            acts.update(grow=1, regrow=2)
            if active and self.has_backing:
                acts["pull"] = 1
        if len(kinds) == 1 and plain and not self.rearranged:
            acts["revert"] = 3
            if not self.is_base and (active or kinds == {"internal"}):
                acts["delete-snapshot"] = 3
        if active:
            acts.update({"stop": 2, "restart": 1, "save": 1, "pause" if self.state == "running" else "resume": 1})
        else:
            acts["start"] = 4
        return acts

    def rearrangements(self, plain: bool) -> dict[str, float]:
        active, acts = self.state in ACTIVE, {"plug": 1.0}
        if self.state == "running":
            acts.update({"plug-for-now": 0.7, "plug-for-next-boot": 0.7})
        if not active and len(self.disks) > 1:
            acts["unplug"] = 4
        if plain and not self.snapshots:
            acts["copy" if active else "replace"] = 1.5
            if active and self.has_backing and self.is_alone:
                acts["commit"] = 3
        return acts

    def do(self, act: str) -> str:
        self.state = LEAVES.get(act, self.state)
        if act in ("internal", "external", "external-memory"):
            self.snapshots.append(act)
        elif act == "delete-snapshot":
            self.snapshots.pop(0)
        elif act == "checkpoint":
            self.has_checkpoint = True
        self.has_backing &= act not in ("pull", "copy", "commit")
        self.has_iso &= act != "eject"
        self.rearranged |= act.startswith("plug") or act in ("unplug", "commit")
        return act

    def draw(self, count: int, *only: str) -> list[str]:
        drawn = []
        for _ in range(count):
            acts = {act: weight for act, weight in self.possible().items() if not only or act in only}
            if acts:
                drawn.append(self.do(weighted(self.random, **acts)))
        return drawn


def draw_disk(random: Random, storage: str, **forms: float) -> Disk:
    form = weighted(random, **forms)
    options = random.choice({"qcow2": list(QCOW2_OPTIONS), "raw": RAW_OPTIONS}.get(form, [""]))
    return Disk(form, storage, options if random.random() < 0.5 else "", linked=random.random() < 0.12)


def draw_storage(random: Random) -> str:
    return weighted(random, local=5, emptied=3, kept=1)


def draw_guest(random: Random, host: str, top: Disk, relation: str, has_backing: bool, role: str, iso: str) -> Traits:
    """`role` is the family's relation if others rest on this guest."""
    if has_backing and top.options == "preallocated" or top.options == "disguised":
        top.options = ""
    disks = [top]
    if random.random() < 0.3:
        storage = LOCAL if host in DESTINATIONS else draw_storage(random)
        disks.append(draw_disk(random, storage, raw=4, qcow2=4, luks=1, qcow2_luks=1))
    for disk in disks:
        disk.driver = random.choice(list(DRIVERS)) if random.random() < 0.3 else ""
    traits = Traits(host, disks, iso)
    owner = Owner(random, traits, relation, has_backing, bool(role))
    if role == "golden":
        traits.history.append(owner.do("external"))
    if role != "template-vm":
        traits.history += owner.draw(random.choice((0, 0, 1, 1, 2, 3)), "internal", "external", "external-memory",
                                     "checkpoint", "revert", "delete-snapshot", "eject", "plug", "plug-for-now",
                                     "plug-for-next-boot")
    owner.state = traits.state = "off" if role == "template-vm" else weighted(
        random, running=4, paused=1, off=4, saved=1.5)
    if host in DESTINATIONS:
        traits.course = "stays"
        return traits
    traits.course = weighted(random, moves=5, late=2, stays=0.7, cancelled=1.5, aborted=1.5)
    if role != "template-vm":
        traits.acts = owner.draw(random.choice((0, 1, 1, 2, 3)))
        traits.later_acts = owner.draw(random.choice((0, 0, 1, 2)))
    return traits


def draw(seed: int, number: int) -> Combination:
    """Each family has random numbers of its own, so it is the same in a hall that leaves the others out."""
    random = Random(f"{seed}/{number}")
    relation = weighted(random, alone=6, template=2, namesakes=0.5, golden=1.5, template_vm=1)
    storage, home = draw_storage(random), random.choice(SOURCES)
    depth = random.choice((1, 1, 2) if relation in ("template", "namesakes") else (0, 0, 0, 1, 1, 2, 3))
    lowest = LOCAL if relation == "namesakes" else storage if storage != LOCAL or random.random() < 0.6 \
        else draw_storage(random)
    bases = [draw_disk(random, lowest, raw=1, qcow2=2)] if depth else []
    if bases and bases[0].options == "disguised":
        bases[0].options = ""
    bases += [Disk("qcow2", random.choice((lowest, storage))) for _ in range(depth - 1)]
    iso = draw_storage(random) if random.random() < 0.2 else ""

    role = relation if relation in ("golden", "template-vm") else ""
    forms: dict[str, float] = {"qcow2": 8} if bases else {"qcow2": 6, "raw": 3}
    if not role:
        forms.update({"qcow2_luks": 1} if bases else {"qcow2_luks": 1, "luks": 1})
    guests = [draw_guest(random, home, draw_disk(random, storage, **forms), relation, bool(bases), role, iso)]

    beneath = [disk.storage for disk in bases + (guests[0].disks[:1] if role else [])]
    for _ in range(0 if relation == "alone" else random.choice((1, 1, 2))):
        hosts = (home,) if role and LOCAL in beneath else SOURCES if LOCAL in beneath else SOURCES * 2 + ("b1",)
        host = random.choice(hosts)
        own = LOCAL if host in DESTINATIONS else random.choice((storage, storage, LOCAL, draw_storage(random)))
        guests.append(draw_guest(random, host, draw_disk(random, own, qcow2=10, qcow2_luks=1), relation, True,
                                 "", "" if host in DESTINATIONS else iso))
    return Combination(number, relation, bases, guests, relative=random.random() < 0.3,
                       subfolder=random.random() < 0.2, held=random.random() < 0.5,
                       taken=random.choices(("", "other", "equal"), (7, 2, 1))[0])
