"""Items on a hall that changes during the night."""
from .. import hall
from ..item import item, unless
from .guests import LISTED_S, forge

CHURN = ["churn"]


def lose_newcomer(h):
    body = h.staged("restarted", "/v1/vms")["body"]
    body[:] = [vm for vm in body if vm["vm"] != h.hall.unborn[0]]


@item("found", lose_newcomer, only=CHURN)
def found(h):
    """A guest that appears is listed, and crosses with no further command."""
    for vm, born in h.births.items():
        for call in h.reads("/v1/vms"):
            yield unless(call["sent"] < born + LISTED_S or any(each["vm"] == vm for each in call["body"]),
                         lambda: f"{vm} was not listed {h.when(call['sent'])}")
        settled = h.staged("settled", "/v1/vms")["sent"]
        yield unless(vm in h.deaths or h.halls(vm, settled, settled) == {hall.TARGET}, lambda: f"{vm} never moved")


def revive(h):
    vm, died = next(iter(h.deaths.items()))
    forge(h, "Running", vm, "b-1", died + 1)


def deny_death(h):
    next(vm for vm in h.staged("restarted", "/v1/vms")["body"] if vm["vm"] in h.deaths).update(state="MOVED")


@item("gone", revive, deny_death, only=CHURN + ["disks"])
def gone(h):
    """A guest that has ended never runs again from some copy, leaves none behind, and is shown as gone."""
    for vm, died in h.deaths.items():
        last = {event["host"]: event for event in h.events("hypervisor", "Receiving", "Running", *h.ENDINGS)
                if event["vm"] == vm}
        left = [host for host, event in last.items() if event["event"] not in h.ENDINGS]
        ran = [event["host"] for event in h.events("hypervisor", "Running")
               if event["vm"] == vm and event["atS"] > died]
        yield unless(not left and not ran, lambda: f"{vm} ended {h.when(died)}, ran on {ran} and was left on {left}")
    for call, vm in h.vm_reads():
        if call["sent"] > h.deaths.get(vm["vm"], call["sent"]) + LISTED_S:
            yield unless(vm["state"] == "GONE", lambda: f"{vm['vm']} was still {vm['state']} {h.when(call['sent'])}")


def unanswered(h):
    """(status, rack) for each read made while a host of that rack had no power, and nobody had said so."""
    for fault in (fault for fault in h.of("fault") if fault["action"] == "power-off"):
        host, = fault["names"]
        said = min(command["sent"] for command in h.sent("resolve_host_off") if command["sent"] > fault["began"])
        if hall.HALL_OF[host] == hall.SOURCE and any(
                event["host"] == host and fault["began"] <= event["atS"] <= said for event in h.crashes):
            yield from ((call, hall.RACK_OF[host]) for call in h.reads("/v1/status")
                        if fault["began"] < call["sent"] and call["done"] < said)


def call_safe(h):
    call, rack = next(unanswered(h))
    call["body"]["racks"]["safe"].append(rack)


@item("silent-host", call_safe, only=CHURN)
def silent_host(h):
    for call, rack in unanswered(h):
        yield unless(rack not in call["body"]["racks"]["safe"],
                     lambda: f"{rack} was called safe while a host of it did not answer {h.when(call['sent'])}")
