"""Items on where and when a guest may land: placement rules, windows, a published plan and the way back."""
from .. import hall
from ..history import Unknown
from ..item import item, unless
from ..scenarios.published import LATE
from .guests import EARLY_S, forge, may_split

RULED, PUBLISHED = ["ruled"], ["published"]


def jump(vm, host, at=lambda h: h.zero - EARLY_S):
    def doctor(h):
        forge(h, "Stopped", vm, h.vms[vm].host, at(h))
        forge(h, "Running", vm, host, at(h) + 1e-4)
    return doctor


@item("needs", jump("plain-4", "b-1"), only=RULED)
def needs(h):
    for pause in (pause for pause in h.switchovers if h.vms[pause.vm].needs):
        yield unless(set(h.vms[pause.vm].needs.split()) <= set(h.hall.labels[pause.host].split()),
                     lambda: f"{pause.vm} went to {pause.host}, which lacks its needs, {h.when(pause.began)}")


@item("spread-racks", jump("plain-5", "a-2"), only=RULED)
def spread_racks(h):
    where = {name: vm.host for name, vm in h.vms.items() if vm.spread_by == "rack"}
    for pause in (pause for pause in h.switchovers if pause.vm in where):
        where[pause.vm] = pause.host
        near = [vm for vm, host in where.items()
                if h.vms[vm].spread == h.vms[pause.vm].spread and hall.RACK_OF[host] == hall.RACK_OF[pause.host]]
        yield unless(len(near) == 1, lambda: f"{near} shared a rack {h.when(pause.began)}")


def since_start(seconds):
    return lambda h: next(now["acknowledged"] for now in h.settings if now["acknowledged"]) / 1000 + seconds


@item("windows", jump("shop-3", "b-2", since_start(24.9)), jump("plain-2", "b-1", since_start(30.1)), only=RULED)
def windows(h):
    """The stop is inside the group's tightest window. So is the resume, unless a fault held the guest.

    A member of a group that is rightly split may cross after the window's end, if a fault held it up."""
    def inside(pause, now):
        opens, closes = now["windows"].get(pause.vm, (None, None))
        if opens is None:
            return True
        began, ended = (at - now["acknowledged"] / 1000 for at in (pause.began, pause.ended))
        held = ended - began > hall.PAUSE_LIMIT_S and h.faults_between(pause.began, pause.ended,
                                                                       (pause.source, pause.host))
        joins = any(split.first.ended < pause.began and may_split(h, split)
                    and h.faults_between(split.first.began, pause.began, h.hall.hosts)
                    for split in h.splits_between(pause.vm, pause.began, pause.began))
        return opens <= began and (joins or began <= closes and (ended <= closes or held))

    for pause in h.switchovers:
        states = h.settings_between(pause.began, pause.ended)
        if any(pause.vm in now["windows"] for now in states):
            yield unless(any(inside(pause, now) for now in states),
                         lambda: f"{pause.vm} switched over outside its window {h.when(pause.began)}")


def late_plans(h):
    return [call for call in h.of("cli") if "late_window" in call]


@item("window-warned", lambda h: late_plans(h)[0]["body"].update(blocked=[]), only=PUBLISHED)
def window_warned(h):
    for call in late_plans(h):
        yield unless([(each["vm"], each["cause"]) for each in call["body"]["blocked"]] == [(LATE, "WINDOW")],
                     lambda: f"a window that cannot be kept gave {call['body']['blocked']}")


def hosts_after(h, number):
    """Where the hypervisors had each guest as this evacuation was over."""
    at = h.staged(f"evacuation-{number}", "/v1/vms")["done"]
    return {event["vm"]: event for event in h.events("hypervisor", "Running") if event["atS"] <= at}


@item("like", lambda h: hosts_after(h, 1)["plain-0"].update(host="elsewhere"), only=PUBLISHED)
def like(h):
    """Nothing but the leader failed, so every published host still held."""
    if not h.of("published"):
        raise Unknown("no plan was published")
    true = hosts_after(h, 1)
    for vm, host in h.of("published")[0]["hosts"].items():
        yield unless(true[vm]["host"] == host, lambda: f"{vm} went to {true[vm]['host']}, not to {host} as published")


@item("returned", lambda h: hosts_after(h, 2)["plain-0"].update(host="a-2"),
      lambda h: hosts_after(h, 2)["resident"].update(host="a-1"), only=PUBLISHED)
def returned(h):
    """`clock-kept` sees that it is one evacuation of its own, however often it is asked for."""
    for vm, event in hosts_after(h, 2).items():
        yield unless(event["host"] == h.vms[vm].host, lambda: f"{vm} is on {event['host']}, not on its own host")
