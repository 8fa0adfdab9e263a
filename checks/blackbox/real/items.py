"""The items that judge a run on real guests: those of checks/promises that apply, and some of its own."""
import math

from .. import hall
from ..history import RECOVERY_S, Unknown
from ..item import Item, unless
from ..items import ITEMS, guests, links, racks, troubles
from .lab import CEPH_RACKS, LINK
from .scenarios import CUT_S

SHARED = {each.name: each for each in ITEMS}
OWN = {}


def own(name, *doctors):
    def register(check):
        OWN[name] = Item(name, check, doctors, ())
        return check
    return register


def lines_of(h, kind, vm):
    return [line for line in h.of(kind) if line["vm"] == vm]


def spoil(kind, **fields):
    return lambda h: h.of(kind)[-1].update(fields)


def resume_elsewhere(h):
    turn = h.of("turn")[0]
    h.raw["record"].append(turn | {"host": "b-1", "at": turn["at"] + 1e-4})


@own("one-copy", resume_elsewhere)
def one_copy(h):
    running = set()
    for turn in sorted(h.of("turn"), key=lambda turn: turn["at"]):
        (running.add if turn["event"] == "RESUME" else running.discard)((turn["vm"], turn["host"]))
        yield unless(len(running) == len(dict(running)), lambda: f"{turn['vm']} ran twice {h.when(turn['at'])}")


def still_spells(h, vm):
    """(the owner's stop, the next start that worked or None)."""
    acts = [act for act in lines_of(h, "owner", vm) if act["ok"]]
    return [(act, then) for act, then in zip(acts, acts[1:] + [None]) if act["state"] != "running"]


def wake(h):
    stop, _ = still_spells(h, "paused-rbd")[0]
    h.raw["record"].append({"kind": "turn", "vm": stop["vm"], "host": "b-1", "event": "RESUME", "at": stop["done"] + 1})


@own("kept-still", wake)
def kept_still(h):
    """A paused, saved or shut-off guest runs only once its owner says so."""
    for vm in h.vms:
        resumes = [turn["at"] for turn in lines_of(h, "turn", vm) if turn["event"] == "RESUME"]
        for stop, start in still_spells(h, vm):
            ran = [at for at in resumes if stop["done"] < at < (start["sent"] if start else math.inf)]
            yield unless(not ran, lambda: f"{vm} ran while it was {stop['state']} {h.when(ran[0])}")


def cold_sights(h):
    """What the hosts held of a VM, at each change while it was shut off or saved."""
    return [seen for vm in h.vms for stop, start in still_spells(h, vm) if stop["state"] != "paused"
            for seen in lines_of(h, "seen", vm)
            if stop["done"] < seen["before"] and seen["at"] < (start["sent"] if start else math.inf)]


def lift_bars(h):
    for has in next(seen for seen in cold_sights(h) if len(seen["hosts"]) == 2)["hosts"].values():
        has.update(definition="free")


@own("one-start", lift_bars, lambda h: cold_sights(h)[0].update(hosts={}))
def one_start(h):
    """Some host defines a shut-off VM, and at most one could start it."""
    for seen in cold_sights(h):
        found = [has["definition"] for has in seen["hosts"].values()]
        yield unless(any(found) and found.count("free") < 2,
                     lambda: f"the hosts had {seen['hosts']} of {seen['vm']} {h.when(seen['at'])}")


@own("state-kept", spoil("inspection", wanted="lost"), spoil("try-out", writes=False))
def state_kept(h):
    """Each guest ends in the new hall as its owner left it, and can write there once the old Ceph cluster is off."""
    for line in h.of("inspection"):
        yield unless(line["found"] == {"a-1": None, "b-1": line["wanted"]},
                     lambda: f"{line['vm']} was left {line['wanted']}, and found {line['found']}")
    for line in h.of("try-out"):
        yield unless(line["writes"], lambda: f"{line['vm']} did not write {h.when(line['at'])}")


def change_at_rest(h):
    next(line for line in lines_of(h, "disks", "off-rbd") if line["when"] == "started").update(digest="")


@own("disks-intact", spoil("disks", lost=1), spoil("disks", spoiled=1), change_at_rest)
def disks_intact(h):
    """Every synced write is on the disks, no other block has changed, and nothing changes while a guest is still."""
    for vm in h.vms:
        readings = lines_of(h, "disks", vm)
        for line in readings:
            yield unless(not any(line[harm] for harm in ("lost", "spoiled", "complaints", "steps_back")),
                         lambda: f"the disks are harmed {h.when(line['at'])}: {line}")
        for stop, start in still_spells(h, vm):
            until = next((act["sent"] for act, _ in still_spells(h, vm) if act["sent"] > stop["sent"]), math.inf)
            digests = [line["digest"] for line in readings if stop["done"] < line["at"] < until]
            if len(digests) > 1:
                yield unless(len(set(digests)) == 1, lambda: f"{vm}'s disks changed at rest {h.when(stop['done'])}")
        yield unless(readings and readings[-1]["host"] == "b-1", lambda: f"{vm}'s disks were not read at the end")


def forge_pause(vm, host, for_s):
    def doctor(h):
        guests.forge(h, "Stopped", vm, "a-1", h.zero - guests.EARLY_S)
        guests.forge(h, "Running", vm, host, h.zero - guests.EARLY_S + for_s)
    return doctor


@own("pause", forge_pause("running-rbd", "a-1", hall.PAUSE_LIMIT_S + 0.01))
def pause_limit(h):
    """As in checks/promises, but the switchover of a guest that its owner keeps still is no downtime."""
    for pause in h.pauses:
        if not any(stop["sent"] <= pause.ended and (not start or pause.began <= start["done"])
                   for stop, start in still_spells(h, pause.vm)):
            faults = h.faults_between(pause.began, pause.ended, (pause.source, pause.receiver))
            yield unless(pause.ended - pause.began <= hall.PAUSE_LIMIT_S + h.held_up_s(pause),
                         lambda: f"{pause.vm} stood for {pause.ended - pause.began:.2f} s {h.when(pause.began)}"
                         + "".join(guests.circumstances(h, pause, faults)))


@own("ceph-rack", lambda h: racks.call_safe(h.reads("/v1/status")[0], CEPH_RACKS["a"]))
def ceph_rack(h):
    """The old Ceph cluster's rack is not safe while a VM's disks are still there. It is safe in the end."""
    used_until = {vm: min((seen["before"] for seen in lines_of(h, "seen", vm)
                           if not all(has["old_ceph"] for has in seen["hosts"].values() if has["definition"])),
                          default=math.inf) for vm in h.vms}
    for vm in (vm for vm in h.vms if vm.endswith("rbd")):
        first = next((pause.began for pause in h.switchovers if pause.vm == vm), math.inf)
        used_until[vm] = max(used_until[vm], first)
    for call, rack in racks.claims(h):
        users = [vm for vm, until in used_until.items() if until > call["done"]]
        if rack == CEPH_RACKS["a"]:
            yield unless(not users, lambda: f"{rack} was called safe while {users} used it {h.when(call['sent'])}")
    yield unless(CEPH_RACKS["a"] in {rack for _, rack in racks.claims(h)},
                 lambda: f"{CEPH_RACKS['a']} was never called safe")


@own("under-fire")
def under_fire(h):
    """Judges the run and not the product: it proves little unless guests switched over while the faults lasted."""
    last = max((fault["ended"] for fault in h.of("fault") if fault["ended"] < h.staged("settled", "/v1/vms")["sent"]),
               default=0)
    moved = {pause.vm for pause in h.switchovers if pause.began < last}
    if 2 * len(moved) < len(h.vms):
        raise Unknown(f"only {sorted(moved)} switched over before the faults ended")
    yield from (None for pause in h.switchovers if pause.began < last)


def reads_within(h, began, ended):
    return [call for call in h.reads("/v1/status") if began < call["sent"] and call["done"] < ended]


def announced(h, kind, since=0):
    return [line["event"] for reading in h.of("event-log") for line in reading["lines"]
            if line["trouble"] == kind and line["epoch_ms"] / 1000 > since]


def twin_reads(h):
    """Those for which the agents had had time to list the twin, and a new leader to hear them."""
    return [call for twin in h.of("twin") for call in reads_within(h, twin["began"] + guests.LISTED_S, twin["ended"])
            if not h.faults_between(call["sent"] - RECOVERY_S, call["done"])]


@own("twin-shown", lambda h: twin_reads(h)[-1]["body"]["verdict"].update(troubles=[]), spoil("twin", states=[]))
def twin_shown(h):
    for twin in h.of("twin"):
        yield unless(twin["states"] == ["running"] * 2, lambda: f"the two copies ended as {twin['states']}")
        for call in twin_reads(h):
            verdict = call["body"]["verdict"]
            worst = [(each["kind"], each["subjects"]) for each in verdict["troubles"][:1]]
            yield unless(worst == [("RUNS_TWICE", [twin["vm"]])] and verdict["tone"] == "ALARM",
                         lambda: f"a VM ran twice, and status said {verdict['headline']} {h.when(call['sent'])}")
        yield unless(announced(h, "RUNS_TWICE") == ["TROUBLE", "TROUBLE_OVER"],
                     lambda: f"the events of RUNS_TWICE were {announced(h, 'RUNS_TWICE')}")


def stall_shown(step):
    """An item on the last quarter of a long cut, by when nothing had crossed for over a minute."""
    def cuts(h):
        return [cut for cut in h.of("fault") if cut["action"] == f"cut-{step}"]

    def reads(h):
        return [call for cut in cuts(h) for call in reads_within(h, cut["began"] + 0.75 * CUT_S, cut["ended"])]

    def check(h):
        for call in reads(h):
            verdict = call["body"]["verdict"]
            yield unless("STALLED" in troubles.kinds(call) and verdict["tone"] == "WARNING",
                         lambda: f"nothing could cross, and status said {verdict['headline']}, "
                                 f"in the tone {verdict['tone']} {h.when(call['sent'])}")
        for cut in cuts(h):
            told = announced(h, "STALLED", cut["began"])
            yield unless(told[:2] == ["TROUBLE", "TROUBLE_OVER"] and told != announced(h, "STALLED", cut["ended"]),
                         lambda: f"no event announced the stall that began {h.when(cut['began'])}, and its end")

    return Item(f"stall-{step}", check, (lambda h: reads(h)[-1]["body"]["verdict"].update(troubles=[], headline=""),),
                ())


def shared(name, *doctors):
    """With other doctors, if its own name guests or links of the stand-ins' hall."""
    return SHARED[name]._replace(doctors=doctors or SHARED[name].doctors)


def overrun(h):
    links.forge(h, LINK, h.zero - 9, links.full_budget(LINK) + 1)


def refill_unasked(h):
    guests.forge(h, "Receiving", "off-rbd", "a-1", sorted(call["done"] for call, _ in racks.claims(h))[-1] + 1)


ANSWERS = [shared(name) for name in ("durable", "order", "once", "id-reuse", "settings", "refusals", "clock-kept",
                                     "one-leader", "recovers", "status-codes", "false-alarms")]
BY_SCENARIO = {
    "kinds": [
        *(OWN[name] for name in ("one-copy", "kept-still", "one-start", "state-kept", "disks-intact", "pause",
                                 "ceph-rack", "under-fire")),
        shared("groups", forge_pause("running-block", "b-1", 0.1)),
        shared("obeyed", forge_pause("running-rbd", "b-1", 0.1)),
        shared("budget", overrun), shared("lowered-budget"),
        shared("leases-lapse", lambda h: links.forge(h, LINK, links.leaderless(h)[0]["ended"] - 0.01, 1)),
        shared("racks-stay-safe", refill_unasked),
        *map(shared, ("arrives", "emptied", "safe-racks", "fresh-status", "reasons", "events",
                      "event-moves", "event-racks", "report-kept", "report-moves")), *ANSWERS],
    "headlines": [OWN["twin-shown"], stall_shown("seeding"), stall_shown("pre-copy"), OWN["one-copy"],
                  shared("emptied"), *ANSWERS]}
