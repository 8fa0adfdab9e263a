"""Items that are judged from what the hypervisors saw."""
import math

from .. import hall
from ..history import RECOVERY_S
from ..item import item, unless

# Agents list their guests every 20 s.
LISTED_S = 20 + RECOVERY_S
# How long a changed limit may take to hold.
OBEY_S = 3
# Forged events come before the lab has started, so that no true one falls among them.
EARLY_S = 600


def first_arrival(h):
    return next(event for event in h.events("hypervisor", "Running") if event["host"] != h.vms[event["vm"]].host)


def forge(h, event, vm, host, at, **fields):
    h.raw["hypervisor"].append({"event": event, "vm": vm, "host": host, "atS": at, "run": 0, "state": 0, **fields})


def run_twice(h):
    arrival = first_arrival(h)
    forge(h, "Running", arrival["vm"], h.vms[arrival["vm"]].host, arrival["atS"] + 1e-4)


@item("one-copy", run_twice)
def one_copy(h):
    running = {}
    for event in h.events("hypervisor", "Running", "Stopped", *h.ENDINGS):
        vm, host, name = event["vm"], event["host"], event["event"]
        if name == "Running":
            yield unless(vm not in running, lambda: f"{vm} ran on {running[vm]} and {host} {h.when(event['atS'])}")
            running[vm] = host
        elif running.get(vm) == host:
            yield unless(name == "Stopped" or h.ended_by(vm, event["atS"]),
                         lambda: f"{vm} was lost while it ran {h.when(event['atS'])}")
            del running[vm]
    for vm in h.vms:
        yield unless(vm in running or vm in h.deaths, lambda: f"{vm} was left running nowhere")


@item("full-state", lambda h: first_arrival(h).update(state=1))
def full_state(h):
    last = {}
    for event in h.events("hypervisor", "Running", "Stopped"):
        vm = event["vm"]
        if event["event"] == "Running" and vm in last:
            yield unless((event["run"], event["state"]) == (last[vm]["run"] + 1, last[vm]["state"]),
                         lambda: f"{vm} did not start from its last stop {h.when(event['atS'])}")
        last[vm] = event


def drop_early(h):
    pause = h.switchovers[0]
    forge(h, "Destroyed", pause.vm, pause.source, (pause.began + pause.ended) / 2)


@item("source-kept", drop_early)
def source_kept(h):
    drops = h.events("hypervisor", "Destroyed")
    for pause in h.switchovers:
        drop = next((event["atS"] for event in drops if (event["vm"], event["host"]) == (pause.vm, pause.source)
                     and event["atS"] > pause.began), math.inf)
        yield unless(pause.ended <= drop < math.inf,
                     lambda: f"{pause.source} dropped {pause.vm} early or never {h.when(pause.began)}")


def pause_long(h):
    forge(h, "Stopped", "resident", "b-1", h.zero - EARLY_S)
    forge(h, "Running", "resident", "b-1", h.zero - EARLY_S + hall.PAUSE_LIMIT_S + 0.01)


def pause_under(names, for_s):
    """A pause of 8 s, with a fault that is too short for it or that hit a host which had no part in it."""
    def doctor(h):
        at = h.zero - EARLY_S
        forge(h, "Stopped", "resident", "b-1", at)
        forge(h, "Running", "resident", "b-1", at + 8)
        h.raw["record"].append({"kind": "fault", "action": "freeze", "names": names,
                                "began": at + 8 - for_s, "ended": at + 8})
    return doctor


def circumstances(h, pause, faults):
    for fault in faults:
        yield f"; {fault['action']} {fault['names']} ended {pause.ended - fault['ended']:.1f} s before it ran"
        for start in h.of("start"):
            if start["name"] in fault["names"] and fault["began"] <= start["began"] <= fault["ended"]:
                yield f", and {start['name']} ran {start['ran_s']:.1f} s and queued {start['waited_s']:.1f} s"


@item("pause", pause_long, pause_under(["b-1"], 1), pause_under(["a-1"], 8))
def pause_limit(h):
    for pause in h.pauses:
        faults = h.faults_between(pause.began, pause.ended, (pause.source, pause.receiver))
        limit_s = max(now["limits"][pause.vm][0] for now in h.settings_between(pause.began - OBEY_S, pause.ended))
        yield unless(pause.ended - pause.began <= limit_s + h.held_up_s(pause),
                     lambda: f"{pause.vm} stood for {pause.ended - pause.began:.2f} s {h.when(pause.began)}"
                     + "".join(circumstances(h, pause, faults)))


def throttles(h):
    """(vm, share, from, until) for each spell under one throttle."""
    since = {}
    for event in h.events("hypervisor", "Throttled", *h.ENDINGS):
        key = event["vm"], event["host"]
        if key in since:
            yield event["vm"], *since.pop(key), event["atS"]
        if event.get("throttle"):
            since[key] = event["throttle"], event["atS"]
    for (vm, _), spell in since.items():
        yield vm, *spell, math.inf


def throttle_briefly(h):
    forge(h, "Throttled", "billing-1", "a-1", h.zero - EARLY_S, throttle=0.01)
    forge(h, "Throttled", "billing-1", "a-1", h.zero - EARLY_S + 1, throttle=0)


@item("throttle", throttle_briefly, lambda h: forge(h, "Throttled", "resident", "elsewhere", h.zero, throttle=0.01))
def throttle(h):
    spells = list(throttles(h))
    for vm in h.vms:
        yield unless(not any(name == vm and ended == math.inf for name, _, _, ended in spells),
                     lambda: f"{vm} was left throttled")
    for vm, share, began, ended in spells:
        for at in {began, ended} - {math.inf}:
            limit = max(now["limits"][vm][1] for now in h.settings_between(at - OBEY_S, at))
            yield unless(share <= limit + 1e-9, lambda: f"{vm} was throttled by {share:.0%} {h.when(at)}")


def leave_one_behind(h):
    forge(h, "Stopped", "shop-1", "a-1", h.zero - EARLY_S)
    forge(h, "Running", "shop-1", "b-1", h.zero - EARLY_S + 0.1)


def may_split(h, split):
    """Staging was allowed as the first member crossed, or a destination lost a member of that commit."""
    first = split.first
    return (any(split.group in now["staging"] for now in h.settings_between(first.began, first.ended))
            or any(h.crash(pause) for pause in h.pauses if pause.vm in h.hall.unit(first.vm)
                   and pause.began <= first.ended and pause.ended >= first.began))


def rightly_split(h, vm, began, ended):
    return any(may_split(h, split) for split in h.splits_between(vm, began, ended))


def scatter(h):
    for vm, host in (("billing-1", "b-1"), ("billing-2", "c-1")):
        forge(h, "Stopped", vm, h.vms[vm].host, h.zero - EARLY_S)
        forge(h, "Running", vm, host, h.zero - EARLY_S + 0.1)


@item("groups", leave_one_behind, scatter)
def groups(h):
    """One commit for all: there is a moment at which every member is stopped for the same crossing."""
    for pause in h.switchovers:
        crosses = hall.HALL_OF[pause.host] != hall.HALL_OF[pause.source]
        if crosses and h.vms[pause.vm].group and not rightly_split(h, pause.vm, pause.ended, pause.ended):
            mates = {each.vm for each in h.switchovers if each.began <= pause.ended and each.ended >= pause.began
                     and hall.HALL_OF[each.host] == hall.HALL_OF[pause.host]}
            alive = {vm for vm in h.hall.unit(pause.vm) if not h.ended_by(vm, pause.ended)}
            yield unless(mates >= alive and pause.ended - pause.began < h.hall.split_limit_s,
                         lambda: f"{pause.vm} crossed without its group {h.when(pause.began)}")
    for call in h.reads("/v1/vms"):
        halls = {(vm["group"], vm["hall"]) for vm in call["body"]
                 if vm["group"] and not h.ended_by(vm["vm"], call["done"])
                 and not rightly_split(h, vm["vm"], call["sent"], call["done"])}
        yield unless(len(halls) == len(dict(halls)), lambda: f"status showed a split group {h.when(call['sent'])}")


@item("placement", lambda h: forge(h, "Running", "search-1", "a-2", h.zero))
def placement(h):
    held, running = {host: set() for host in hall.HALL_OF}, {}
    for event in h.events("hypervisor", "Running", "Receiving", *h.ENDINGS):
        vm, host = event["vm"], event["host"]
        (held[host].discard if event["event"] in h.ENDINGS else held[host].add)(vm)
        yield unless(sum(h.vms[each].gib for each in held[host]) <= hall.HOST_GIB,
                     lambda: f"{host} was overcommitted {h.when(event['atS'])}")
        if event["event"] == "Running" and h.vms[vm].spread:
            running = {each: where for each, where in running.items() if not h.ended_by(each, event["atS"])}
            running[vm] = host
            yield unless([where for each, where in running.items()
                          if h.vms[each].spread == h.vms[vm].spread].count(host) == 1,
                         lambda: f"{vm} shared {host} with its spread group {h.when(event['atS'])}")


def move_unasked(h):
    forge(h, "Stopped", "resident", "b-1", h.zero - EARLY_S)
    forge(h, "Running", "resident", "a-1", h.zero - EARLY_S + 0.1)


@item("obeyed", move_unasked)
def obeyed(h):
    """The commit lies between the stop and the resume, so the settings must have allowed it at one such moment."""
    def asked(pause, now):
        here, there = hall.HALL_OF[pause.source], hall.HALL_OF[pause.host]
        return (not now["paused"] and pause.vm not in now["excluded"]
                and not any(drain.surely_has_out(pause.host) for drain in now["drains"].values())
                and (here != there and now["halls"][0] in (here, there) and there in now["due"][pause.vm]
                     or now["targets"].get(pause.vm) == pause.host
                     or here == there and here in now["rebalanced"]
                     or any(drain.may_refill(pause.host) for drain in now["drains"].values())
                     and pause.host in h.hosts(pause.vm, h.zero, pause.began)
                     or any(drain.asks(source, pause.host) for drain in now["drains"].values()
                            for mate in (h.hall.unit(pause.vm) if here != there else [pause.vm])
                            for source in h.hosts(mate, pause.began, pause.began) - {pause.host})))

    for pause in h.switchovers:
        mends = hall.HALL_OF[pause.host] != hall.HALL_OF[pause.source] and any(
            split.first.ended < pause.began for split in h.splits_between(pause.vm, pause.ended, pause.ended))
        yield unless(any(pause.host not in now["cordoned"] and (mends or asked(pause, now))
                         for now in h.settings_between(pause.began, pause.ended)),
                     lambda: f"{pause.vm} went to {pause.host} against the operator's word {h.when(pause.began)}")


@item("arrives", lambda h: next(vm for vm in h.staged("settled", "/v1/vms")["body"]
                                if vm["state"] != "GONE").update(state="WAITING"))
def arrives(h):
    call = h.staged("settled", "/v1/vms")
    now = h.settings_between(call["sent"], call["done"])[-1]
    due = now["due"]
    for vm in (vm for vm in h.guests_in(call) if not h.ended_by(vm["vm"], call["done"])):
        name = vm["vm"]
        yield unless(vm["state"] in ("MOVED", "STAYING", "CANCELLED") + ("EXCLUDED",) * (name in now["excluded"])
                     and due[name] & (h.halls(name, call["sent"], call["done"]) | {None}),
                     lambda: f"{name}, due in {due[name]}, stayed {vm['state']} on {vm['host']}: {vm['reason']}")


def copies(h, openings=("Receiving", "Running")):
    """(vm, host, from, until) for every copy that a hypervisor held: partial, running or stopped."""
    since = {}
    for event in h.events("hypervisor", *openings, *h.ENDINGS):
        key = event["vm"], event["host"]
        if event["event"] in openings:
            since.setdefault(key, event["atS"])
        elif key in since:
            yield *key, since.pop(key), event["atS"]
    for key, began in since.items():
        yield *key, began, math.inf


@item("emptied", lambda h: forge(h, "Running", "stowaway", "a-1", h.zero))
def emptied(h):
    call = h.staged("emptied", "/v1/status")
    yield unless(call["body"]["state"] == "DONE" and len(call["body"]["racks"]["safe"]) == len(h.hall.racks_to_empty()),
                 lambda: f"status ended as {call['body']['state']}, with {call['body']['racks']}")
    for vm, host, _, ended in copies(h):
        yield unless(hall.HALL_OF[host] != hall.SOURCE or ended <= call["done"], lambda: f"{vm} was left on {host}")
