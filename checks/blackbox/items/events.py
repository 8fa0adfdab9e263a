"""An item on `waves events --follow`, read by one process through the whole night."""
from ..history import Unknown
from ..item import item, unless


def followed(h):
    for line in h.of("events"):
        return line
    raise Unknown("nobody followed the events")


def misplace_last(h):
    next(line for line in reversed(followed(h)["lines"]) if line["vm"]).update(host="a-1")


def hide_switchover(h):
    next(line for line in followed(h)["lines"] if line["event"] == "SWITCHOVER").update(event="RESUMED")


@item("events", misplace_last, hide_switchover, lambda h: followed(h)["lines"].pop(3), only=["storm", "distant"])
def events(h):
    lines = followed(h)["lines"]
    yield unless(followed(h)["alive"], lambda: "the reader ended by itself")
    yield unless([line["index"] for line in lines] == list(range(1, len(lines) + 1)),
                 lambda: "the indexes have a gap or a repeat")
    yield unless(lines == followed(h)["again"], lambda: "read again after a restart, the events differ")
    believed = {line["vm"]: line["host"] for line in lines if line["vm"]}
    true = {event["vm"]: event["host"] for event in h.events("hypervisor", "Running")}
    for vm, host in true.items():
        yield unless(believed.get(vm) == host, lambda: f"the events leave {vm} on {believed.get(vm)}, not on {host}")
    told = [(line["vm"], line["destination"]) for line in lines if line["event"] == "SWITCHOVER"]
    made = [(pause.vm, pause.host) for pause in h.switchovers]
    for move in sorted(set(made)):
        yield unless(told.count(move) >= made.count(move), lambda: f"no event tells of the move {move}")
