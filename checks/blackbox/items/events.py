"""Items on `waves events`: followed by one process through the whole night, and read once it is over."""
from collections import Counter

from .. import hall
from ..history import Unknown
from ..item import item, unless
from .defects import stuck_reads
from .reports import ROUNDING_S


def followed(h):
    for line in h.of("events"):
        return line
    raise Unknown("nobody followed the events")


def misplace_last(h):
    next(line for line in reversed(followed(h)["lines"]) if line["vm"]).update(host="a-1")


def hide_switchover(h):
    next(line for line in followed(h)["lines"] if line["event"] == "SWITCHOVER").update(event="RESUMED")


@item("events", misplace_last, hide_switchover, lambda h: followed(h)["lines"].pop(3),
      only=["storm", "distant", "ruled", "snapshots", "machines", "disks"])
def events(h):
    lines = followed(h)["lines"]
    yield unless(followed(h)["alive"], lambda: "the reader ended by itself")
    yield unless([line["index"] for line in lines] == list(range(1, len(lines) + 1)),
                 lambda: "the indexes have a gap or a repeat")
    yield unless(lines == followed(h)["again"], lambda: "read again after a restart, the events differ")
    believed = {line["vm"]: line["host"] for line in lines if line["vm"]}
    true = {event["vm"]: event["host"] for event in h.events("hypervisor", "Running")}
    for vm, host in (true | dict.fromkeys(h.deaths)).items():
        yield unless(believed.get(vm) == host, lambda: f"the events leave {vm} on {believed.get(vm)}, not on {host}")
    told = [(line["vm"], line["destination"]) for line in lines if line["event"] == "SWITCHOVER"]
    made = [(pause.vm, pause.host) for pause in h.switchovers]
    for move in sorted(set(made)):
        yield unless(told.count(move) >= made.count(move), lambda: f"no event tells of the move {move}")


def logged(h, *kinds):
    for reading in h.of("event-log"):
        return [line for line in reading["lines"] if not kinds or line["event"] in kinds]
    raise Unknown("the events were never read")


def relabel(kind, **fields):
    return lambda h: logged(h, kind)[-1].update(fields)


@item("event-moves", relabel("SWITCHOVER", event="ABORTED"), relabel("ABORTED", event="SWITCHOVER"),
      relabel("ADMITTED", destination="elsewhere"), relabel("SWITCHOVER", host="elsewhere"),
      lambda h: h.of("event-log")[0]["rest"].pop(0))
def event_moves(h):
    """Each VM's switchovers are the hypervisors', no more and in order. Each attempt is admitted and decided once."""
    lines = logged(h)
    yield unless([line["index"] for line in lines] == list(range(1, len(lines) + 1))
                 and h.of("event-log")[0]["rest"] == lines[len(lines) // 2:],
                 lambda: "the indexes have a gap or a repeat, or --after gave other events")
    steps = {}
    for line in logged(h, "ADMITTED", "SWITCHOVER", "RESUMED", "ABORTED", "REVERTED"):
        steps.setdefault((line["vm"], line["attempt"]), []).append(line["event"])
        owner = line["destination" if line["event"] in ("SWITCHOVER", "RESUMED") else "source"]
        yield unless(line["host"] == owner or line["event"] == "ABORTED" and line["vm"] in h.deaths,
                     lambda: f"the wrong owner is in {line}")
    for (vm, attempt), told in steps.items():
        yield unless(told[1:] in (["ABORTED"], ["SWITCHOVER", "RESUMED"], ["SWITCHOVER", "REVERTED"])
                     and told[0] == "ADMITTED", lambda: f"{vm}'s attempt {attempt} went {told}")
    admitted = Counter((line["vm"], line["destination"]) for line in logged(h, "ADMITTED"))
    for move, count in Counter((each["vm"], each["host"]) for each in h.events("hypervisor", "Receiving")).items():
        yield unless(admitted[move] >= count, lambda: f"{move} was begun {count} times, and admitted {admitted[move]}")
    true_clocks = not any(fault["action"].startswith("clock") for fault in h.faults)
    for vm in h.vms:
        made = [pause for pause in h.switchovers if pause.vm == vm]
        told = [line for line in logged(h, "SWITCHOVER")
                if line["vm"] == vm and "REVERTED" not in steps[vm, line["attempt"]]]
        yield unless([(line["source"], line["destination"]) for line in told]
                     == [(pause.source, pause.host) for pause in made],
                     lambda: f"{vm} went to {[pause.host for pause in made]}, not {[line['host'] for line in told]}")
        for pause, line in zip(made, told) if true_clocks else ():
            yield unless(pause.began - ROUNDING_S <= line["epoch_ms"] / 1000 <= pause.ended + ROUNDING_S,
                         lambda: f"{vm} switched over {h.when(pause.began)}, not as in {line}")


@item("event-racks", relabel("RACK_SAFE", event="RACK_UNSAFE"), relabel("RACK_SAFE", rack="rack-b1"),
      relabel("ADMITTED", event="RACK_SAFE", rack="rack-b1"))
def event_racks(h):
    """To one who reads only the events, a safe rack owns no VM and is sent none, and the last ones are status's."""
    safe, owners = set(), {}
    for line in logged(h):
        if line["vm"]:
            owners[line["vm"]] = line["host"]
        if line["event"] == "RACK_SAFE":
            safe.add(line["rack"])
        elif line["event"] == "RACK_UNSAFE":
            safe.discard(line["rack"])
        inside = [vm for vm, host in owners.items() if hall.RACK_OF.get(host) in safe]
        yield unless(not inside and not (line["event"] == "ADMITTED" and hall.RACK_OF[line["destination"]] in safe),
                     lambda: f"{sorted(safe)} were safe, with {inside} in them, at {line}")
    told = h.staged("emptied", "/v1/status")["body"]["racks"]["safe"]
    yield unless(safe == set(told), lambda: f"the events leave {sorted(safe)} safe, and status {told}")


def hide_blocks(h):
    for line in logged(h, "BLOCKED"):
        line.update(event="UNBLOCKED")


@item("event-blocks", hide_blocks, relabel("UNBLOCKED", event="BLOCKED"), only=["defects"])
def event_blocks(h):
    """A VM that stayed blocked has that event, with a reason. None is left blocked in an empty hall."""
    for vm in (vm["vm"] for call in stuck_reads(h) for vm in call["body"] if vm["state"] == "BLOCKED"):
        yield unless(any(line["vm"] == vm and line["reason"] for line in logged(h, "BLOCKED")),
                     lambda: f"no event says that {vm} was blocked")
    for vm, event in {line["vm"]: line["event"] for line in logged(h, "BLOCKED", "UNBLOCKED")}.items():
        yield unless(event == "UNBLOCKED", lambda: f"the events leave {vm} blocked")
