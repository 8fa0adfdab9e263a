"""The checker's own model of the commands, written from the manual: the settings after each prefix of the history."""
import copy
from typing import NamedTuple

from . import hall


class Drain(NamedTuple):
    """`hosts` are those that it has not given back. No scenario uses a drain's name twice."""
    hosts: set
    at_once: int
    to_halls: list
    put_back_to: frozenset = frozenset()

    def may_refill(self, host):
        return host in self.put_back_to - self.hosts

    def asks(self, source, host):
        return source in self.hosts and hall.HALL_OF[host] in (self.to_halls or [hall.HALL_OF[source]])

    def surely_has_out(self, host):
        return host in self.hosts and len(self.hosts) <= self.at_once


def parts(request):
    """A command's kind and its body."""
    (kind, body), = ((key, value) for key, value in request.items() if key != "id")
    return kind, body


def replay(h):
    now = {"paused": False, "cordoned": set(), "excluded": set(), "staging": set(), "share": hall.SHARE, "budgets": {},
           "due": {vm: {None} for vm in h.vms}, "halls": h.hall.halls, "evacuation": 1, "drains": {},
           "acknowledged": None, "start": None, "deadline": None, "windows": {}, "compression": True,
           "preparing": False, "targets": {}, "rebalanced": set(),
           "limits": {name: (hall.PAUSE_LIMIT_S, vm.throttle_pct / 100) for name, vm in h.vms.items()}}
    found = [now]
    for action in h.log:
        now = copy.deepcopy(now)
        if action["accepted"] and action["id"] in h.commands:
            apply(h, now, h.commands[action["id"]], action["epoch_ms"])
        found.append(now)
    return found


def budget(now, link):
    return now["budgets"].get(link) if link in now["budgets"] else now["share"] * hall.LINK_GBPS[link] * hall.GBPS


def switch(members, names, on):
    (members.update if on else members.difference_update)(names)


def apply(h, now, command, at_ms):
    """`due` holds every hall that a VM may be due in, since some commands depend on where it is just then."""
    kind, body = parts(command["request"])
    span = command["sent"], command["done"]
    source, *targets = now["halls"]
    if kind == "set_paused":
        now["paused"] = body
    elif kind == "set_preparing":
        now["preparing"] = body
    elif kind == "set_budget":
        now["budgets"].pop(body["link"], None)
        if "bytes_per_s" in body:
            now["budgets"][body["link"]] = body["bytes_per_s"]
    elif kind == "cordon":
        switch(now["cordoned"], [body["host"]], body["cordoned"])
    elif kind == "allow_staging":
        switch(now["staging"], [body["group"]], body["allowed"])
    elif kind == "set_vm_limits":
        now["limits"][body["vm"]] = body["max_downtime_s"], body["max_throttle"]
    elif kind == "set_schedule":
        now.update(start=body["start_epoch_ms"], deadline=body["deadline_epoch_ms"])
    elif kind == "drain":
        hosts = [host for host in h.hall.hosts if host in body["hosts"] or hall.RACK_OF[host] in body["racks"]]
        now["drains"].setdefault(body["name"], Drain(set(hosts), body["at_once"] or len(hosts), body["to_halls"],
                                                     frozenset(hosts if body.get("put_back") else ())))
    elif kind == "move" and "to" in body:
        now["targets"].update({vm: body["to"] for vm in body["vms"]})
    elif kind == "rebalance":
        now["rebalanced"].add(body["hall"])
    elif kind == "steer_drain":
        held = now["drains"][body["name"]].hosts
        held -= {body["done"]} if "done" in body else set(held)
    elif kind == "survey":
        take_files(h, now, body)
    elif kind == "evacuate" and body.get("back"):
        go_back(h, now, span, at_ms)
    elif kind == "evacuate":
        evacuate(h, now, body, span, at_ms)
    elif kind in ("move", "exclude", "cancel"):
        named = [name for name, vm in h.vms.items()
                 if body.get("everything") or name in body.get("vms", []) or vm.group in body.get("groups", [])]
        for vm in (vm for name in named for vm in h.hall.unit(name)):
            if kind == "move":
                now["due"][vm] = {source} if body["back"] else set(targets)
            elif kind == "exclude":
                switch(now["excluded"], [vm], body["excluded"])
                now["due"][vm] |= {None} if body["excluded"] else {None, *targets}
            elif h.splits_between(vm, *span):
                now["due"][vm] |= {None}
            else:
                now["due"][vm] = (now["due"][vm] & h.halls(vm, *span)) | {None}


def take_files(h, now, inventory):
    now.update(share=inventory["limits"]["migration_share"], windows=inventory["windows"],
               compression=inventory["compression"])
    if tuple(inventory["halls"]) != now["halls"]:
        turn(h, now)


def turn(h, now):
    now.update(halls=now["halls"][::-1], evacuation=now["evacuation"] + 1, due={vm: {None} for vm in h.vms},
               acknowledged=None, start=None, deadline=None)


def go_back(h, now, span, at_ms):
    """Only a first evacuation is returned from here, so a VM left the hall if the site has it there."""
    if now["halls"][0] == hall.SOURCE:
        turn(h, now)
        now.update(acknowledged=at_ms, deadline=at_ms + hall.WITHIN_S * 1000)
        for name, vm in h.vms.items():
            if hall.HALL_OF[vm.host] == hall.SOURCE and hall.TARGET in h.halls(name, *span):
                now["due"][name] = {hall.SOURCE}


def evacuate(h, now, body, span, at_ms):
    """One that is taken with a start adds VMs, since it would be refused otherwise."""
    now["rebalanced"] = set()
    if "inventory" in body:
        take_files(h, now, body["inventory"])
    source, *targets = now["halls"]
    start = body.get("start_epoch_ms")
    if start or not now["acknowledged"]:
        now.update(acknowledged=at_ms, start=start, deadline=(start or at_ms) + hall.WITHIN_S * 1000)
    for vm in set(h.vms) - now["excluded"]:
        racks = {hall.RACK_OF[host] for mate in h.hall.unit(vm) for host in h.hosts(mate, *span)}
        if "racks" not in body or racks & set(body["racks"]):
            surely_inside = h.halls(vm, *span) == {source}
            now["due"][vm] = set(targets) | (set() if surely_inside else now["due"][vm])
