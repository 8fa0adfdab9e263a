"""Items on commits that are taken back, since the destination lost the guest or went silent."""
from ..history import ANSWERED, RECOVERY_S, taken
from ..item import item, unless


def lost_at(h, *steps):
    """The pauses in which the lab killed the destination's copy at one of these steps."""
    def step(pause):
        hits = [fault for fault in h.faults if fault["action"] == "kill-hypervisor"
                and pause.receiver in fault["names"] and 0 <= h.crash(pause) - fault["began"] < 1]
        return hits and max(hits, key=lambda fault: fault["began"])["row"].step

    return [pause for pause in h.pauses if h.crash(pause) and step(pause) in steps]


def resume_of(h, pause):
    return next(event for event in h.events("hypervisor", "Running") if event["atS"] == pause.ended)


def doubted(h, pause):
    return any(vm["vm"] == pause.vm and vm["state"] == "IN_DOUBT" and pause.began <= call["done"]
               and call["sent"] <= pause.ended for call, vm in h.vm_reads())


@item("guest-saved", lambda h: resume_of(h, lost_at(h, "stopped", "received")[0]).update(host="nowhere"),
      only=["crashes"])
def guest_saved(h):
    """A guest that was lost before anyone told it to resume goes on at its source, with no operator."""
    for pause in lost_at(h, "stopped", "received"):
        agent_failed = any(pause.receiver in fault["names"] and fault["action"] == "kill"
                           for fault in h.faults_between(pause.began, pause.ended, [pause.receiver]))
        yield unless(pause.host == pause.source and (agent_failed or not (h.resolves(pause) or doubted(h, pause))),
                     lambda: f"{pause.vm} was lost by {pause.receiver}, and ran on {pause.host} or needed an operator "
                             f"{h.when(pause.began)}")


def forget_resolves(kind):
    def doctor(h):
        h.sent(kind)[0]
        h.raw["record"][:] = [line for line in h.raw["record"] if kind not in (line.get("request") or {})]
    return doctor


def accept_idle_resolve(h):
    call = next(call for call in h.of("http") if "resolve_vm" in (call["request"] or {}) and call["status"] == 409
                and not h.lost_between(call["request"]["resolve_vm"], call["sent"], call["done"]))
    call.update(status=200)


@item("resolve", forget_resolves("resolve_vm"), accept_idle_resolve, only=["crashes"])
def resolve(h):
    """A guest that may have run at its destination waits for the operator, whose word is taken for no other."""
    for pause in lost_at(h, "resume"):
        yield unless(pause.host == pause.source and h.resolves(pause),
                     lambda: f"{pause.vm} may have run on {pause.receiver}, and resumed unasked {h.when(pause.ended)}")
    for command in h.sent("resolve_vm"):
        vm = command["request"]["resolve_vm"]
        yield unless(h.lost_between(vm, command["sent"], command["done"]),
                     lambda: f"{vm} was resolved, and no destination had lost it {h.when(command['sent'])}")


@item("host-off", forget_resolves("resolve_vm"), only=["steering"])
def host_off(h):
    """Once status has named the destination, even its being off is not enough: the word must be on the guest."""
    for pause in h.pauses:
        if pause.host == pause.source and any(
                vm["vm"] == pause.vm and vm["host"] == pause.receiver and pause.began <= call["done"] <= pause.ended
                for call, vm in h.vm_reads()):
            yield unless(any(pause.ended <= command["done"] + RECOVERY_S for command in h.resolves(pause)),
                         lambda: f"{pause.vm} was committed, and resumed unasked or late {h.when(pause.ended)}")


def mistypings(h):
    return [call for call in h.of("http", "cli") if "live" in call and call["status"] in ANSWERED]


@item("live-host", lambda h: mistypings(h)[0].update(status=0), lambda h: mistypings(h)[-1].update(status=200),
      only=["steering"])
def live_host(h):
    """A host whose agent runs and can reach every scheduler is not taken as off, by a new leader either."""
    for call in mistypings(h):
        yield unless(not taken(call),
                     lambda: f"{call['request']['resolve_host_off']} was up, and taken as off {h.when(call['done'])}")
