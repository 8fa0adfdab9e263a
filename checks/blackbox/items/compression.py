"""Items that hold the memory that hypervisors gave out against the bytes that the links carried."""
from typing import NamedTuple

from .. import hall
from ..history import Unknown
from ..item import item, unless
from .links import forge, full_budget, windows
from .reports import GIB, records, rows

# Well above what the memory leaves with every header, and well below raw.
SHRUNK = 0.75
# A cell of the report has few digits.
ROUNDING_GIB = 0.01


class Copy(NamedTuple):
    """One that landed. `connections` are all that were open meanwhile between its hosts, so some may be others'."""
    vm: str
    began: float
    ended: float
    memory: float
    connections: list

    def carried(self):
        return sum(each["bytes"] for each in self.connections)


def connections(h):
    """Those over the links, and those within a hall, which a lab relays only if a move can stay in one."""
    return h.events("link", "Relayed") + (h.events("hall-network", "Relayed") if h.raw["hall-network"] else [])


def landed(h):
    events, relayed = h.events("hypervisor", "Sending", "Sent"), connections(h)
    for pause in h.switchovers:
        own = [event for event in events if (event["vm"], event["host"]) == (pause.vm, pause.source)]
        began = max(event["atS"] for event in own if event["event"] == "Sending" and event["atS"] <= pause.ended)
        sent = next(event for event in own if event["event"] == "Sent" and event["atS"] > began)
        yield Copy(pause.vm, began, sent["atS"], sent["bytes"],
                   [each for each in relayed if each["from"] in (pause.source, "") and each["to"] == pause.host
                    and each["openedS"] <= sent["atS"] and each["atS"] >= began])


def forbidden(h, copy):
    return copy.vm == hall.SECRETIVE or not any(now["compression"]
                                                for now in h.settings_between(copy.began, copy.ended))


def swell_connections(h):
    for event in connections(h):
        event["bytes"] *= 4


@item("compressed", swell_connections)
def compressed(h):
    """Where the files ask for it, memory crosses in fewer bytes."""
    shares = [copy.carried() / copy.memory for copy in landed(h) if copy.connections and not forbidden(h, copy)]
    if shares:
        yield unless(min(shares) < SHRUNK, lambda: f"no copy crossed in under {min(shares):.0%} of its memory")


def shrink_forbidden(h):
    copy = [copy for copy in landed(h) if copy.connections and forbidden(h, copy)][-1]
    size = 0.9 * copy.memory / len(copy.connections)
    for each in copy.connections:
        each["bytes"] = size


@item("kept-raw", shrink_forbidden, lambda h: rows(h)[hall.SECRETIVE].update(wire_gib="0.1"))
def kept_raw(h):
    """Where the files forbid compression, the links carried at least the memory, and the report says so too."""
    for copy in (copy for copy in landed(h) if forbidden(h, copy)):
        yield unless(copy.carried() >= copy.memory,
                     lambda: f"{copy.vm} crossed in {copy.carried() / copy.memory:.0%} of its memory "
                             f"{h.when(copy.began)}")
    for night, told in records(h):
        raw_night = not any(now["compression"] for now in h.settings if now["evacuation"] == night.number)
        for vm, row in told.items():
            if float(row["sent_gib"] or 0) and (raw_night or vm == hall.SECRETIVE):
                yield unless(float(row["wire_gib"] or 0) >= 0.9 * float(row["sent_gib"]) - ROUNDING_GIB,
                             lambda: f"{vm} may not be compressed: {row}")


def turns(h):
    """When a guest's memory stopped compressing, in the middle of a copy of it that landed."""
    zero = next(action["epoch_ms"] for action in h.log if action["id"] in
                {command["request"]["id"] for command in h.sent("evacuate")}) / 1000
    return sorted(zero + at_s for copy in landed(h) if not forbidden(h, copy) for at_s, packed in hall.spells(copy.vm)
                  if packed == 1 and at_s and copy.began < zero + at_s < copy.ended)


@item("turns-raw", lambda h: forge(h, "south", turns(h)[0], full_budget("south") + 1))
def turns_raw(h):
    """The budget holds as a stream's bytes triple. `full-state` and `pause` judge how those copies landed."""
    moments = turns(h)
    if not moments:
        raise Unknown("no memory stopped compressing in mid-copy")
    most = {link: max([full_budget(link)] + [now["budgets"].get(link, 0) for now in h.settings])
            for link in h.hall.links}
    return windows(h, lambda link, began: most[link] if any(-1 <= began - at <= hall.SPELL_S for at in moments)
                   else None)


def spoil_wire(times):
    def doctor(h):
        for row in (row for _, told in records(h) for row in told.values() if row["wire_gib"]):
            row.update(wire_gib=float(row["wire_gib"]) * times)
    return doctor


@item("report-wire", spoil_wire(0.8), spoil_wire(1.2), only=["published", "return"])
def report_wire(h):
    """Where no agent fails, each evacuation's `wire_gib` adds up to what the links carried, within a tenth."""
    for night, told in records(h):
        true = sum(event["bytes"] for event in h.events("link", "Relayed")
                   if night.began <= event["openedS"] < night.ended) / GIB
        said = sum(float(row["wire_gib"] or 0) for row in told.values())
        yield unless(abs(said - true) <= true / 10,
                     lambda: f"evacuation {night.number} put {true:.2f} GiB on the links, not {said:.2f}")
