"""Items on the commands that say when, which and in what order, and on an inventory that changes."""
from .. import hall
from ..history import ANSWERED, ack
from ..item import item, unless
from .guests import LISTED_S, OBEY_S, forge, throttles

STEERING = ["steering"]


def start_early(h):
    start_ms = max(now["start"] or 0 for now in h.settings)
    forge(h, "Sending", "plain-0", "a-1", start_ms / 1000 - 1)


@item("schedule", start_early, only=["steering", "return"])
def schedule(h):
    """No copy begins before the start. One that was admitted before the start was put off has 3 s to begin."""
    for event in h.events("hypervisor", "Sending"):
        at = event["atS"]
        starts = [now["start"] or 0 for now in h.settings_between(at - OBEY_S, at)]
        yield unless(min(starts) / 1000 <= at, lambda: f"{event['vm']} began before the start {h.when(at)}")


def firsts(h):
    return [command for command in h.sent("move") if command["request"]["move"]["first"]]


def overtake(h):
    forge(h, "Sending", "plain-0", "a-1", firsts(h)[0]["done"] + 0.01)
    forge(h, "Stopped", "plain-0", "a-1", firsts(h)[0]["done"] + 0.02)


@item("first", overtake, only=STEERING)
def first(h):
    """No VM that waited has been copied whole before the one that was put first has begun."""
    for command in firsts(h):
        vm, began = command["request"]["move"]["vms"][0], set()
        for event in h.events("hypervisor", "Sending", "Stopped"):
            if event["atS"] > command["done"] and vm not in began:
                yield unless(event["event"] == "Sending" or event["vm"] not in began,
                             lambda: f"{event['vm']} overtook {vm} {h.when(event['atS'])}")
                began |= {event["vm"]} if event["event"] == "Sending" else set()


def narrowing(h):
    return next(command for command in h.sent("evacuate") if "racks" in command["request"]["evacuate"])


@item("one-rack", lambda h: forge(h, "Sending", "billing-1", "a-1", narrowing(h)["done"] + 1),
      lambda h: h.staged("narrowed", "/v1/status")["body"]["racks"].update(safe=[]), only=STEERING)
def one_rack(h):
    """The rack is emptied, of VMs that its files left out too, and only their groups go with them."""
    call, command = h.staged("narrowed", "/v1/status"), narrowing(h)
    racks = command["request"]["evacuate"]["racks"]
    yield unless(call["body"]["racks"]["safe"] == racks, lambda: f"{racks} was asked for: {call['body']['racks']}")
    for event in h.events("hypervisor", "Sending"):
        if command["sent"] < event["atS"] < call["done"]:
            yield unless(any(hall.RACK_OF[h.vms[mate].host] in racks for mate in h.hall.unit(event["vm"])),
                         lambda: f"{event['vm']} is not of {racks} {h.when(event['atS'])}")


def late_repeats(h):
    return [call for call in h.of("cli") if "late" in call and call["status"] in ANSWERED]


def unlog_refusal(h):
    key = late_repeats(h)[-1]["request"]["id"]
    h.log[:] = [action for action in h.log if action["id"] != key]


@item("refusal-stands", lambda h: late_repeats(h)[0].update(status=0), unlog_refusal, only=STEERING)
def refusal_stands(h):
    """A refusal is in the history, and is the answer to its id after failovers, when the command would be sound."""
    for call in late_repeats(h):
        key = call["request"]["id"]
        logged = [action["accepted"] for action in h.log if action["id"] == key]
        yield unless(logged == [False] and call["status"] == h.commands[key]["answers"][0]["status"],
                     lambda: f"waves {' '.join(call['words'])} exited with {call['status']}, and is logged as {logged}")


def flagged(h):
    return [call for command in h.commands.values() for call in command["answers"]
            if "accepted" in ack(call) or call.get("expect") == 3]


def unflag(h):
    ack(next(call for call in flagged(h) if call.get("expect") == 3)).update(does_not_fit=False)


@item("does-not-fit", unflag, lambda h: ack(flagged(h)[0]).update(does_not_fit=True), only=STEERING)
def does_not_fit(h):
    """The flag is on the answers to an `evacuate` that did not fit, repeats included, and on no other."""
    for call in flagged(h):
        yield unless(ack(call).get("does_not_fit") == (call.get("expect") == 3),
                     lambda: f"{call['request']['id']} was answered {ack(call)} {h.when(call['done'])}")


def tightenings(h):
    """(vm, limit, time) for each throttle limit that was lowered below the throttle in force."""
    return [(vm, body["max_throttle"], command["done"]) for command in h.sent("set_vm_limits")
            for body in [command["request"]["set_vm_limits"]] for vm, share, began, ended in throttles(h)
            if vm == body["vm"] and share > body["max_throttle"] and began <= command["sent"] <= ended]


def keep_throttle(h):
    vm, limit, at = tightenings(h)[0]
    forge(h, "Throttled", vm, "elsewhere", at, throttle=limit + 0.01)


@item("limits", keep_throttle, only=STEERING)
def limits(h):
    for vm, limit, at in tightenings(h):
        kept = [share for name, share, began, ended in throttles(h) if name == vm and began <= at + OBEY_S < ended]
        yield unless(max(kept, default=0) <= limit, lambda: f"{vm} stayed throttled by {kept} {h.when(at + OBEY_S)}")


@item("inventory", lambda h: h.staged("settled", "/v1/vms")["body"].pop(),
      lambda h: h.staged("settled", "/v1/status")["body"]["hosts"].update(total=5), only=STEERING)
def inventory(h):
    """A VM that runs is listed within a listing's 20 s, whatever the files say. A host that they add is known."""
    changes = h.sent("survey", "evacuate")
    for call in h.reads("/v1/vms"):
        missing = set(h.vms) - {vm["vm"] for vm in call["body"]}
        recent = any(command["sent"] <= call["done"] and call["sent"] <= command["done"] + LISTED_S
                     for command in changes)
        missing = {vm for vm in missing if h.surely_listed(vm, call) or not recent or "stage" in call}
        yield unless(not missing, lambda: f"{sorted(missing)} ran, and were not listed {h.when(call['sent'])}")
    hosts = h.staged("settled", "/v1/status")["body"]["hosts"]
    yield unless(hosts["total"] == hosts["connected"] == len(h.hall.hosts), lambda: f"the hosts were {hosts}")
