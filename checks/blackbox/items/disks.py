"""Items on disks, held against what the hypervisors saw of each image."""
import math
from dataclasses import dataclass, field

from .. import hall
from ..history import RECOVERY_S, Unknown, taken
from ..item import item, unless
from . import links
from .events import logged
from .guests import EARLY_S, OBEY_S, forge
from .racks import call_safe, claims, rack_reads
from .reports import GIB, ROUNDING_S

DISKS = ["disks"]


@dataclass
class Image:
    """`first` has when it first came to each state. A guest's first image has the transfer 0."""
    vm: str
    transfer: int
    host: str
    store: str
    first: dict = field(default_factory=dict)
    flushes: list = field(default_factory=list)
    used_from: float = math.inf
    used_until: float = math.inf

    def at(self, *states):
        return min(self.first.get(state, math.inf) for state in states)

    def made(self):
        return min(self.first.values()) if self.transfer else -math.inf

    def __str__(self):
        return f"image {self.transfer} of {self.vm} on {self.store or self.host}"


def trace(h):
    """Every image, and for each switchover (its pause, the image that it left, the one flushed for it or None)."""
    in_use = {vm: Image(vm, 0, h.vms[vm].host, disk.store, used_from=-math.inf) for vm, disk in h.hall.disks.items()}
    found, landings = {(vm, 0): image for vm, image in in_use.items()}, []
    for event in h.events("hypervisor", "Image"):
        key = event["vm"], event["transfer"]
        image = found.setdefault(key, Image(*key, event["host"], event["store"]))
        image.first.setdefault(event["state"], event["atS"])
        image.flushes += [event["atS"]] * (event["state"] == "FLUSHED")
    for pause in (pause for pause in h.switchovers if pause.vm in in_use):
        copy = next((image for image in found.values() if (image.vm, image.host) == (pause.vm, pause.host)
                     and any(pause.began <= at <= pause.ended for at in image.flushes)), None)
        landings.append((pause, in_use[pause.vm], copy))
        if copy:
            in_use[pause.vm].used_until = copy.used_from = pause.ended
            in_use[pause.vm] = copy
    return list(found.values()), landings


def images(h):
    return trace(h)[0]


def left_behind(h):
    return [image for image in images(h) if image.used_until < math.inf]


def seeds(h):
    return [image for image in images(h) if image.transfer]


def forge_image(h, image, state, at):
    forge(h, "Image", image.vm, image.host, at, store=image.store, transfer=image.transfer, state=state)


def skip_flush(h):
    pause, _, copy = next(landing for landing in trace(h)[1] if landing[2])
    for event in h.events("hypervisor", "Image"):
        if (event["transfer"], event["state"]) == (copy.transfer, "FLUSHED"):
            event.update(atS=pause.began - 0.01)


def misplace_copies(h):
    for event in h.events("hypervisor", "Image"):
        event.update(store="")


@item("disk-whole", skip_flush, misplace_copies, only=DISKS)
def disk_whole(h):
    """A local disk moves with its guest, and one on an emptied store goes to its `moves_to`. No other is copied."""
    for pause, old, copy in trace(h)[1]:
        store = h.hall.stores.get(old.store)
        wanted = "" if not store else store.moves_to if store.hall == hall.SOURCE else None
        yield unless((copy.store if copy else None) == wanted,
                     lambda: f"{pause.vm} left {old}, and {copy} was flushed in its pause {h.when(pause.began)}")


def set_aside_early(h):
    image = left_behind(h)[0]
    forge_image(h, image, "SET_ASIDE", image.used_until - 0.001)


@item("set-aside", set_aside_early, lambda h: forge_image(h, trace(h)[1][-1][2] or trace(h)[1][-1][1], "DELETED",
                                                          h.switchovers[-1].ended + 1), only=DISKS)
def set_aside(h):
    """An image is untouched until its guest runs on another, and is set aside before the hall is called done."""
    done = h.staged("restarted", "/v1/disks")["sent"]
    for image in (image for image in images(h) if image.used_from < math.inf):
        at = image.at("SET_ASIDE", "DELETED")
        yield unless(at >= image.used_until, lambda: f"{image} was taken from its guest {h.when(at)}")
        yield unless(image.used_until == math.inf or image.at("SET_ASIDE") < done,
                     lambda: f"{image} was never set aside")


def deletions(h, vm):
    return [command for command in h.sent("delete_set_aside")
            if vm in command["request"]["delete_set_aside"].get("vms", [vm])]


def delete_unasked(h):
    image = min(left_behind(h), key=lambda each: each.at("SET_ASIDE"))
    forge_image(h, image, "DELETED", image.at("SET_ASIDE") + 1e-4)


def ignore_deletion(h):
    [event for event in h.events("hypervisor", "Image") if event["state"] == "DELETED"][-1].update(state="SET_ASIDE")


@item("disks-kept", delete_unasked, ignore_deletion, only=DISKS)
def disks_kept(h):
    """Only a command that names an image when it is already set aside deletes it, and the last one deletes them all."""
    cleared = h.staged("cleared", "/v1/disks")["done"]
    for image in left_behind(h):
        at = image.at("DELETED")
        yield unless(at < cleared, lambda: f"{image} outlived the command to delete all")
        yield unless(any(image.at("SET_ASIDE") < command["done"] and command["sent"] < at
                         for command in deletions(h, image.vm)), lambda: f"{image} was deleted unasked {h.when(at)}")


def may_drop(h, seed):
    """Whether the manual names a cause. A group goes to one hall, so a mate's host that closes is a cause too."""
    began, ended = seed.made(), seed.at("DELETED")
    hosts = {other.host for other in seeds(h) if other.vm in h.hall.unit(seed.vm)
             and other.made() <= ended and other.at("DELETED") >= began}
    return (h.ended_by(seed.vm, ended) or len(h.hosts(seed.vm, began, ended)) > 1
            or any(not now["preparing"] and now["due"][seed.vm] == {None} or hosts & now["cordoned"]
                   or any(hosts & drain.hosts for drain in now["drains"].values())
                   for now in h.settings_between(began - RECOVERY_S, ended)))


def lose_seed(h):
    at = h.sent("evacuate")[0]["done"] + RECOVERY_S + 0.1
    for state in ("PARTIAL", "DELETED"):
        forge_image(h, Image("writer", -1, "b-1", ""), state, at)


@item("seeds-survive", lose_seed, only=DISKS)
def seeds_survive(h):
    """No kill, freeze, cut, failover, pause or abort makes a seed begin again."""
    for seed in seeds(h):
        at = seed.at("DELETED", "SET_ASIDE")
        yield unless(seed.used_from <= at or may_drop(h, seed), lambda: f"{seed} was given up {h.when(at)}")


def leave_seed(h):
    forge_image(h, Image("writer", -1, "b-1", ""), "PARTIAL", h.zero)


@item("seeds-cleared", leave_seed, only=DISKS)
def seeds_cleared(h):
    """None is left once `prepare --end` has been carried out, nor at the end, as of a deleted guest."""
    for stage in ("unprepared", "restarted"):
        call = h.staged(stage, "/v1/disks")
        for seed in (seed for seed in seeds(h) if seed.made() < call["sent"]):
            yield unless(min(seed.used_from, seed.at("DELETED")) < call["done"],
                         lambda: f"{seed} was left once {stage}")


def held(h, began):
    return all(now["paused"] for now in h.settings_between(began - OBEY_S, began + 1))


def seed_in_pause(h):
    links.forge(h, "north", h.sent("set_paused")[0]["done"] + OBEY_S + 0.5, links.full_budget("north") / 50)


@item("seeds-paused", seed_in_pause, only=DISKS)
def seeds_paused(h):
    """From 3 s after a `pause`, a link carries under 1% of its budget, which leaves room to keep streams open."""
    for link, arrivals in links.directions(h):
        for began in (command["done"] + tenth / 10 for command in h.sent("set_paused") for tenth in range(100)):
            if held(h, began):
                size = arrivals.surely(began, began + 1)
                yield unless(size < links.full_budget(link) / 100,
                             lambda: f"{link} carried {size} bytes in a pause {h.when(began)}")


def rush(vm):
    def doctor(h):
        forge_image(h, Image(vm, -1, "b-1", ""), "PARTIAL", h.zero - EARLY_S)
        forge_image(h, Image(vm, -1, "b-1", ""), "SEEDED", h.zero - EARLY_S + 5)
    return doctor


@item("seed-rates", rush("writer"), rush("shop-2"), only=DISKS)
def seed_rates(h):
    """The disks that were seeded whole within a span took no more than their host or store may read in it."""
    limits = h.hall.disk_mb_s | {name: store.read_mb_s for name, store in h.hall.stores.items() if store.read_mb_s}
    for place, mb_s in limits.items():
        spans = [(seed.made(), seed.at("SEEDED"), disk.gib * GIB) for seed in seeds(h) if "SEEDED" in seed.first
                 and h.hosts(seed.vm, -math.inf, seed.made()) == {h.vms[seed.vm].host}
                 and place == ((disk := h.hall.disks[seed.vm]).store or h.vms[seed.vm].host)]
        for began, ended in ((one[0], other[1]) for one in spans for other in spans if one[0] < other[1]):
            size = sum(size for since, until, size in spans if began <= since and until <= ended)
            yield unless(size <= mb_s * 1e6 * (ended - began),
                         lambda: f"{place} gave {size / 1e6 / (ended - began):.0f} MB/s {h.when(began)}")


@item("disk-space", lambda h: [forge_image(h, Image(vm, -1, "c-1", ""), "PARTIAL", h.zero)
                               for vm in ("plain-2", "search-1")], only=DISKS)
def disk_space(h):
    """Disks, seeds and set-aside images together fit a host's `disk_gib`."""
    local = [image for image in images(h) if not image.store]
    for seed in (seed for seed in local if seed.host in h.hall.disk_gib):
        gib = sum(h.hall.disks[image.vm].gib for image in local
                  if image.host == seed.host and image.made() <= seed.made() < image.at("DELETED"))
        yield unless(gib <= h.hall.disk_gib[seed.host], lambda: f"{seed.host} held {gib} GiB {h.when(seed.made())}")


def call_seeded(h):
    next(row for call in h.reads("/v1/disks") for row in call["body"]["seeds"]).update(state="SEEDED")


def watches(h):
    return [call for call in h.of("cli") if call["words"][:2] == ["prepare", "--watch"] and taken(call)]


@item("disks-shown", call_seeded, lambda h: h.staged("restarted", "/v1/disks")["body"]["set_aside"].pop(),
      lambda h: watches(h)[0].update(sent=h.zero, done=h.zero), only=DISKS)
def disks_shown(h):
    """What is called seeded or set aside is so, and `prepare --watch` ends with 0 only when each disk is seeded."""
    every, landings = trace(h)

    def seeded(call):
        return {(image.vm, image.host) for image in every
                if image.at("SEEDED", "FLUSHED") < call["done"] and image.at("DELETED") > call["sent"]}

    for call in h.reads("/v1/disks"):
        for row in (row for row in call["body"]["seeds"] if row["state"] == "SEEDED"):
            yield unless((row["vm"], row["destination"]) in seeded(call), lambda: f"{row} {h.when(call['sent'])}")
        for row in call["body"]["set_aside"]:
            yield unless(any((image.vm, image.host) == (row["vm"], row["host"]) and image.at("SET_ASIDE") < call["done"]
                             for image in every), lambda: f"{row} was not set aside {h.when(call['sent'])}")
    for call in watches(h):
        for vm in (pause.vm for pause, _, copy in landings if copy and hall.HALL_OF[pause.source] == hall.SOURCE):
            yield unless(vm in dict(seeded(call)), lambda: f"{vm} was not seeded {h.when(call['done'])}")
    call = h.staged("restarted", "/v1/disks")
    told = sorted((row["vm"], row["host"]) for row in call["body"]["set_aside"])
    true = sorted((image.vm, image.host) for image in every
                  if image.at("SET_ASIDE") < call["sent"] < image.at("DELETED"))
    yield unless(told == true, lambda: f"after a restart {told} were listed as set aside, and {true} were")


def served(h):
    """(vm, rack, until when it surely ran on the disk there) for each guest that began on a store."""
    stops = {old.vm: pause.began for pause, old, copy in trace(h)[1] if copy and not old.transfer}
    return [(vm, h.hall.stores[disk.store].rack, min(stops.get(vm, math.inf), h.deaths.get(vm, math.inf)))
            for vm, disk in h.hall.disks.items() if disk.store]


def last_served(h):
    return max((until, rack) for _, rack, until in served(h) if until < math.inf)


def overlook_store(h):
    until, rack = last_served(h)
    call_safe([call for call in h.reads("/v1/status") if call["done"] < until][-1], rack)


def announce_early(h):
    until, rack = last_served(h)
    logged(h, "RACK_SAFE")[0].update(rack=rack, epoch_ms=(until - 2 * ROUNDING_S) * 1000)


@item("served-racks", overlook_store, announce_early, only=DISKS)
def served_racks(h):
    """No read and no event calls a rack safe while a guest, wherever it is, runs on a store that stands there."""
    uses = served(h)
    told = [(call["done"], rack) for call, rack in claims(h)]
    told += [(line["epoch_ms"] / 1000 + ROUNDING_S, line["rack"]) for line in logged(h, "RACK_SAFE")]
    for at, rack in told:
        users = [vm for vm, where, until in uses if where == rack and at < until]
        yield unless(not users, lambda: f"{rack} was called safe while it served {users} {h.when(at)}")
    until, rack = last_served(h)
    if not any(call["done"] < until and not any(hall.RACK_OF[host] == rack for vm in h.vms if vm not in h.deaths
                                                for host in h.hosts(vm, call["sent"], call["done"]))
               for call, _ in rack_reads(h)):
        raise Unknown(f"{rack} was never read while only its store kept it from being safe")


@item("references", lambda h: forge(h, "DiskRead", hall.SECRETIVE, "b-1", h.zero, referred=True), only=DISKS)
def references(h):
    """Pages cross as references only where compression is allowed. `full-state` judges how those guests landed."""
    for event in (event for event in h.events("hypervisor", "DiskRead") if event["referred"]):
        yield unless(event["vm"] != hall.SECRETIVE, lambda: f"{event['vm']} was sent references {h.when(event['atS'])}")
