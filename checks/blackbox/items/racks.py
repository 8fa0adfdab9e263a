"""Items on the answer "safe to power off", held against what the hypervisors saw."""
import math

from .. import hall, model
from ..item import item, unless
from .guests import LISTED_S, copies, forge

RACKS = ["racks"]


def rack_reads(h):
    """(call, the racks that it calls safe) for each read that says."""
    return ([(call, call["body"]["racks"]["safe"]) for call in h.reads("/v1/status")]
            + [(call, [each["rack"] for each in call["body"] if each["state"] == "EMPTY"])
               for call in h.reads("/v1/racks")])


def claims(h):
    return [(call, rack) for call, safe in rack_reads(h) for rack in safe]


def host_in(rack):
    return next(host for host in hall.RACK_OF if hall.RACK_OF[host] == rack)


def call_safe(call, rack):
    if call["path"] == "/v1/racks":
        next(each for each in call["body"] if each["rack"] == rack).update(state="EMPTY")
    else:
        call["body"]["racks"]["safe"].append(rack)


def leave_partial_copy(h):
    call, rack = claims(h)[-1]
    forge(h, "Receiving", "stowaway", host_in(rack), call["sent"] - 0.01)


def throughout(spans, began, ended):
    """Whether the spans together cover this one."""
    for since, until in sorted(spans):
        began = max(began, until) if since < began else began
    return began > ended


@item("safe-racks", lambda h: call_safe(h.reads("/v1/status")[0], "rack-a1"), leave_partial_copy,
      lambda h: h.reads("/v1/hosts")[0]["body"][0].update(state="EMPTY"))
def safe_racks(h):
    def noticed(vm, call):
        return call["sent"] > h.births.get(vm, -math.inf) + LISTED_S

    held = list(copies(h))
    for call, rack in claims(h):
        inside = {(began, ended): vm for vm, host, began, ended in held
                  if hall.RACK_OF[host] == rack and ended > call["sent"] and began < call["done"]}
        yield unless(not throughout(inside, call["sent"], call["done"]),
                     lambda: f"{rack} was called safe with {sorted(inside.values())} in it {h.when(call['sent'])}")
    guests = list(copies(h, ["Running"]))
    for call in h.reads("/v1/hosts"):
        for host in (each["host"] for each in call["body"] if each["state"] == "EMPTY"):
            inside = [vm for vm, where, began, ended in guests
                      if where == host and began < call["sent"] and ended > call["done"] and noticed(vm, call)]
            yield unless(not inside, lambda: f"{host} was called empty with {inside} on it {h.when(call['sent'])}")


def may_refill(h, place, vm, rack):
    """Whether the command at this place of the log is one that the promise lets send this VM to this rack."""
    before, after = h.settings[place:place + 2]
    kind, body = model.parts(h.commands[h.log[place]["id"]]["request"])
    if kind == "move" and body["back"] or kind == "exclude" and not body["excluded"]:
        asked_back = before["halls"][0] in after["due"][vm]
        return asked_back and bool(set(body["vms"]) & set(h.hall.unit(vm)))
    if kind == "cordon":
        return not body["cordoned"] and hall.RACK_OF[body["host"]] == rack
    return before["halls"] != after["halls"]


def refills(h):
    """(vm, rack, from, until, the latest acknowledgement of a command that can have asked for it) for each copy."""
    taken = [(place, h.commands[action["id"]]) for place, action in enumerate(h.log)
             if action["accepted"] and action["id"] in h.commands]
    for vm, host, began, ended in copies(h, ["Receiving"]):
        rack = hall.RACK_OF[host]
        yield vm, rack, began, ended, max((command["done"] for place, command in taken if command["sent"] < began
                                           and may_refill(h, place, vm, rack)), default=-math.inf)


def refill_unasked(h):
    call, rack = sorted(claims(h), key=lambda claim: claim[0]["sent"])[-1]
    forge(h, "Receiving", "resident", host_in(rack), call["done"] + 1)


def overlook_move_back(h):
    """Calls a rack safe between the acknowledgement of a move back and its first byte."""
    call_safe(*next((call, rack) for _, rack, began, _, asked in refills(h) if asked > -math.inf
                    for call in h.reads("/v1/status") if asked < call["sent"] and call["done"] < began))


@item("racks-stay-safe", refill_unasked, overlook_move_back)
def racks_stay_safe(h):
    """Only a command that was not yet acknowledged as the read began sends a guest to a rack that it called safe."""
    arrivals = list(refills(h))
    for call, rack in claims(h):
        unasked = [(vm, began) for vm, where, began, ended, asked in arrivals
                   if where == rack and began >= call["sent"] > asked and ended > call["done"]]
        yield unless(not unasked, lambda: f"{rack} was called safe {h.when(call['sent'])}, "
                                          f"and took {unasked[0][0]} {h.when(unasked[0][1])}")


def reservations(h):
    """(call, its safe racks, rack) where a VM was surely asked back, and the rack surely had a host to take it."""
    for call, safe in rack_reads(h):
        states = h.settings_between(call["sent"], call["done"])
        if any(h.halls(vm, call["sent"], call["done"]) == {hall.TARGET}
               and all(now["due"][vm] == {hall.SOURCE} and vm not in now["excluded"] for now in states)
               for vm in h.vms):
            yield from ((call, safe, rack) for host, rack in hall.RACK_OF.items() if hall.HALL_OF[host] == hall.SOURCE
                        and not any(host in now["cordoned"] for now in states))


def overlook_reservation(h):
    call, _, rack = next(reservations(h))
    call_safe(call, rack)


def freed(h):
    return [call for call in h.reads("/v1/status") if "safe" in call]


@item("reserved", overlook_reservation, lambda h: freed(h)[0]["body"]["racks"].update(safe=[]), only=RACKS)
def reserved(h):
    """A move back reserves every rack with an open host. A cordon, a cancel or the operator's word frees it."""
    for call, safe, rack in reservations(h):
        yield unless(rack not in safe, lambda: f"{rack} was called safe before a move back {h.when(call['sent'])}")
    for call in freed(h):
        yield unless(call["body"]["racks"]["safe"] == call["safe"],
                     lambda: f"{call['safe']} should be safe, not {call['body']['racks']} {h.when(call['sent'])}")


def haunted(h, reads):
    """The reads after the files listed a VM that never ran, and before the operator said that it is gone."""
    listed = min(command["done"] for command in h.sent("evacuate"))
    said = min((command["sent"] for command in h.sent("resolve_gone")), default=math.inf)
    return [read for read in reads if listed < read[0]["sent"] and read[0]["done"] < said]


def ghost_rows(h):
    return haunted(h, [(call, vm) for call in h.reads("/v1/vms") for vm in call["body"] if vm["vm"] == hall.GHOST])


@item("never-seen", lambda h: call_safe(haunted(h, rack_reads(h))[-1][0], hall.RACK_OF[hall.GHOST_HOST]),
      lambda h: ghost_rows(h)[-1][1].update(state="GONE"), only=RACKS)
def never_seen(h):
    for call, safe in haunted(h, rack_reads(h)):
        yield unless(hall.RACK_OF[hall.GHOST_HOST] not in safe,
                     lambda: f"{safe} was called safe though {hall.GHOST} was never seen {h.when(call['sent'])}")
    for call, vm in ghost_rows(h):
        yield unless(vm["state"] not in ("GONE", "MOVED"),
                     lambda: f"{hall.GHOST} was {vm['state']} {h.when(call['sent'])}")
    told = next(vm for vm in h.staged("haunted", "/v1/vms")["body"] if vm["vm"] == hall.GHOST)
    yield unless(told["state"] == "UNKNOWN", lambda: f"{hall.GHOST} ended as {told['state']}: {told['reason']}")
