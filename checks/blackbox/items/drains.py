"""Items on drains of hosts, held against what the hypervisors saw."""
from .. import hall
from ..history import Unknown
from ..item import item, unless
from .guests import copies, forge

DRAINS = ["drains", "disks"]


def rows(h):
    """(call, drain) for each drain of hosts in each read."""
    return [(call, drain) for call in h.reads("/v1/drains") for drain in call["body"] if drain["hosts"]]


def at_stage(drain, *stages):
    return {each["host"] for each in drain["hosts"] if each["stage"] in stages}


def claims(h):
    return [(call, drain["name"], host) for call, drain in rows(h) for host in at_stage(drain, "EMPTY")]


def stow_away(after_s):
    def doctor(h):
        call, _, host = claims(h)[-1]
        forge(h, "Receiving", "stowaway", host, call["sent"] + after_s)
    return doctor


def holds(now, name, host):
    return name in now["drains"] and host in now["drains"][name].hosts


@item("empty-hosts", stow_away(-0.01), stow_away(5), only=DRAINS)
def empty_hosts(h):
    """A host that a drain calls empty holds no copy, and is sent none until that drain may have given it back."""
    held = list(copies(h))
    for call, name, host in claims(h):
        wrong = [vm for vm, where, began, ended in held if where == host and ended > call["done"]
                 and (began < call["sent"] or all(holds(now, name, host) for now in h.settings_between(began, began)))]
        yield unless(not wrong, lambda: f"{name} called {host} empty {h.when(call['sent'])}, and it had {wrong}")


def rolling(h):
    for command in h.sent("drain"):
        if command["request"]["drain"]["at_once"]:
            return command
    raise Unknown("no rolling drain was asked for")


def empty_both_at_once(h):
    for vm, host in (("resident", "b-1"), ("neighbour", "b-2")):
        forge(h, "Stopped", vm, host, rolling(h)["done"] + 1e-4)
        forge(h, "Running", vm, "b-3", rolling(h)["done"] + 2e-4)


def show_both_out(h):
    next(each for _, drain in rows(h) for each in drain["hosts"] if each["stage"] == "WAITING").update(stage="EMPTYING")


@item("at-once", empty_both_at_once, show_both_out, only=DRAINS)
def at_once(h):
    """A host is out from its first move within the hall, which nothing else asks for here, until it is given back."""
    body, out = rolling(h)["request"]["drain"], set()
    for pause in (pause for pause in h.switchovers if hall.HALL_OF[pause.source] == hall.HALL_OF[pause.host]):
        out = {host for host in out | {pause.source}
               if all(holds(now, body["name"], host) for now in h.settings_between(pause.began, pause.ended))}
        yield unless(len(out) <= body["at_once"], lambda: f"{sorted(out)} were out together {h.when(pause.began)}")
    for call, drain in rows(h):
        yield unless(drain["name"] != body["name"] or len(at_stage(drain, "EMPTYING", "EMPTY")) <= body["at_once"],
                     lambda: f"{drain['name']} showed {drain['hosts']} {h.when(call['sent'])}")


@item("drains-kept", lambda h: h.staged("restarted", "/v1/drains").update(body=[]), only=DRAINS)
def drains_kept(h):
    """Each read shows each drain with the hosts that it held after some possible prefix of the history."""
    for call in h.reads("/v1/drains"):
        told = {(drain["name"], host) for drain in call["body"]
                for host in at_stage(drain, "WAITING", "EMPTYING", "EMPTY")}
        yield unless(any(told == {(name, host) for name, drain in now["drains"].items() for host in drain.hosts}
                         for now in h.settings_between(call["sent"], call["done"])),
                     lambda: f"the drains held {sorted(told)} {h.when(call['sent'])}")


def last_rows(h):
    return [drain for drain in h.staged("restarted", "/v1/drains")["body"] if drain["hosts"]]


@item("drains-end", lambda h: last_rows(h)[0].update(left=1), lambda h: last_rows(h)[0].update(moved=0), only=DRAINS)
def drains_end(h):
    """Each ends with no VM left, and counts every switchover from its hosts, and none but those and their mates'."""
    for drain in last_rows(h):
        served = [(pause.vm, [holds(now, drain["name"], pause.source)
                              for now in h.settings_between(pause.began, pause.ended)]) for pause in h.switchovers]
        least = sum(all(held) for _, held in served)
        most = sum(len(h.hall.unit(vm)) if drain["to_halls"] else 1 for vm, held in served if any(held))
        yield unless(drain["left"] == 0 and 0 < least <= drain["moved"] <= most,
                     lambda: f"after {least} to {most} moves, it ended as {drain}")


def hosts_at(h, stage):
    return {vm["vm"]: vm["host"] for vm in h.staged(stage, "/v1/vms")["body"]}


def hops(h, vm, first_stage, last_stage):
    """The hosts to which the VM switched over between two stages."""
    began, ended = h.staged(first_stage, "/v1/vms")["done"], h.staged(last_stage, "/v1/vms")["sent"]
    return [pause.host for pause in h.switchovers if pause.vm == vm and began < pause.ended < ended]


def add_a_hop(stage):
    def doctor(h):
        at = h.staged(stage, "/v1/vms")["sent"]
        source = hosts_at(h, stage)["resident"]
        forge(h, "Stopped", "resident", source, at - 2e-4)
        forge(h, "Running", "resident", "b-2" if source == "b-3" else "b-3", at - 1e-4)
    return doctor


@item("targets", add_a_hop("placed"), add_a_hop("patched"), add_a_hop("rebalanced-again"), only=["targets"])
def targets(h):
    """A VM goes straight to its target, one that is put back moves twice, and a second rebalance moves none."""
    asked = h.settings[-1]["targets"]
    for vm, own in hosts_at(h, "placed").items():
        went = hops(h, vm, "surveyed", "placed")
        yield unless(went == ([asked[vm]] if vm in asked else []), lambda: f"{vm} went to {went} for {asked}")
        went = hops(h, vm, "placed", "patched")
        yield unless(went[1:] == [own] if hall.RACK_OF[own] == "rack-b1" else not went,
                     lambda: f"{vm} of {own} went to {went} while its rack was patched")
        went = hops(h, vm, "rebalanced", "rebalanced-again")
        yield unless(not went, lambda: f"a second rebalance sent {vm} to {went}")
    even = hosts_at(h, "rebalanced")
    loads = [sum(h.vms[vm].gib for vm in even if even[vm] == host) / hall.HOST_GIB
             for host in h.hall.hosts if hall.HALL_OF[host] == hall.TARGET]
    yield unless(all(abs(load - sum(loads) / len(loads)) <= 0.1 + 1e-9 for load in loads),
                 lambda: f"the rebalance left loads of {loads}")
