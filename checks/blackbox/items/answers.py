"""Items that are judged from what the clients were told."""
import heapq
import math

from .. import model
from ..history import Unknown, ack, taken
from ..item import item, unless

DOORS = {"viewer:eve": ({200}, {403}), "token": ({200}, {403}), "probe": ({200}, set()),
         "nobody": ({401}, {401}), "forged": ({401}, {401}), "agent:a-1": ({None, 401, 403}, {None, 401, 403}),
         "stranger": ({None, 401}, {None, 401}), "tls-1.2": ({None}, {None})}


def read_stale(h):
    vm = next(vm for vm in h.staged("emptied", "/v1/vms")["body"] if vm["state"] == "MOVED")
    vm["host"] = h.vms[vm["vm"]].host


@item("fresh-status", read_stale)
def fresh_status(h):
    """A read names an owner of its own time, and none earlier than a read that had ended before it began."""
    under_way, seen = [], dict.fromkeys(h.vms, 0)
    for call, vm in sorted(h.vm_reads(), key=lambda read: read[0]["sent"]):
        while under_way and under_way[0][0] < call["sent"]:
            _, name, place = heapq.heappop(under_way)
            seen[name] = max(seen[name], place)
        name = vm["vm"]
        places = [place for place, (host, began, ended) in enumerate(h.tenures[name]) if place >= seen[name]
                  and host == vm["host"] and began <= call["done"] and ended >= call["sent"]]
        yield unless(places, lambda: f"{call['replica']} put {name} on {vm['host']} {h.when(call['sent'])}")
        if places:
            heapq.heappush(under_way, (call["done"], name, places[0]))


def acknowledged(h):
    return {key: command for key, command in h.commands.items() if command["answers"]}


@item("durable", lambda h: h.log.pop(len(h.log) // 2))
def durable(h):
    for call in h.reads("/v1/actions"):
        ids = {action["id"] for action in call["body"]}
        lost = [key for key, command in acknowledged(h).items() if command["done"] < call["sent"] and key not in ids]
        yield unless(not lost, lambda: f"{call['replica']} had lost {lost} {h.when(call['sent'])}")
    h.staged("restarted", "/v1/actions")


@item("order", lambda h: h.log.reverse())
def order(h):
    """One history, which only grows, holds only what operators sent, and keeps the order of real time."""
    for call in h.reads("/v1/actions"):
        yield unless(call["body"] == h.log[:len(call["body"])],
                     lambda: f"{call['replica']} told another history {h.when(call['sent'])}")
    latest = -math.inf
    for action in h.log:
        command = h.commands.get(action["id"])
        yield unless(command and command["who"] == f"operator:{action['user']}", lambda: f"nobody sent {action}")
        if command:
            yield unless(command["done"] >= latest, lambda: f"{action['id']} is logged after a later command")
            latest = max(latest, command["sent"])


@item("once", lambda h: h.log.append(h.log[0]))
def once(h):
    for key, command in acknowledged(h).items():
        logged = [action for action in h.log if action["id"] == key]
        yield unless(len(logged) <= 1, lambda: f"{key} took effect {len(logged)} times")
        yield unless(len(set(map(taken, command["answers"]))) == 1,
                     lambda: f"{command['request']} was both refused and taken")
        for call in command["answers"] if logged else []:
            told = ack(call)
            same = all(told.get(field, logged[0][field]) == logged[0][field]
                       for field in ("accepted", "message", "vms", "epoch_ms"))
            yield unless(same and taken(call) == logged[0]["accepted"],
                         lambda: f"{key} was answered {call['status']} {told}, and logged as {logged[0]}")


def reuses(h):
    return [call for call in h.of("http") if "reused" in call and call["status"] in (200, 400, 409)]


@item("id-reuse", lambda h: reuses(h)[0].update(status=200, body="done"))
def id_reuse(h):
    for call in reuses(h):
        yield unless(call["status"] != 200, lambda: f"{call['request']} was dropped, with the answer {call['body']}")


@item("settings", lambda h: h.staged("restarted", "/v1/status")["body"]["hosts"].update(cordoned=["b-2"]))
def settings(h):
    """Each read shows the settings after some prefix of the history that was possible during it."""
    def status_fits(status, now):
        return (set(status["hosts"]["cordoned"]) == now["cordoned"] and set(status["staging_groups"]) == now["staging"]
                and (status["state"] == "PAUSED") <= now["paused"] <= (status["state"] != "MOVING")
                and all(math.isclose(link["budget_bytes_per_s"], model.budget(now, link["link"]))
                        for link in status["links"]))

    def vms_fit(vms, now):
        return all(vm["due_in"] in now["due"][vm["vm"]] and (vm["state"] == "EXCLUDED") <= (vm["vm"] in now["excluded"])
                   and (vm["max_downtime_s"], vm["max_throttle"]) == now["limits"][vm["vm"]]
                   for vm in vms if vm["state"] != "GONE")

    for path, fits in (("/v1/status", status_fits), ("/v1/vms", vms_fit)):
        for call in h.reads(path):
            told = h.guests_in(call) if path == "/v1/vms" else call["body"]
            yield unless(any(fits(told, now) for now in h.settings_between(call["sent"], call["done"])),
                         lambda: f"{path} at {call['replica']} fits no state of the history {h.when(call['sent'])}")


def calls_off_split(h, place):
    """An exclusion may be refused if all that it names is split, and a cancel if it has nothing else to call off."""
    command = h.commands[h.log[place]["id"]]
    kind, body = model.parts(command["request"])
    if command["invalid"] or not (kind == "cancel" or kind == "exclude" and body["excluded"]):
        return False
    span, named = (command["sent"], command["done"]), body.get("vms", [])
    whole = [vm for vm in named if not h.splits_between(vm, *span)]
    return len(whole) < len(named) and all(
        kind == "cancel" and h.settings[place]["due"][vm] & (h.halls(vm, *span) | {None}) for vm in whole)


def refuse_split_wrongly(h):
    next(action for place, action in enumerate(h.log) if not action["accepted"] and calls_off_split(h, place)
         ).update(message="no")


@item("refusals", lambda h: h.log[0].update(accepted=False, message=""), refuse_split_wrongly)
def refusals(h):
    for place, action in enumerate(h.log):
        command = h.commands.get(action["id"])
        if command and "resolve_vm" in command["request"]:
            yield unless(action["accepted"] or action["message"], lambda: f"refused with no reason: {action}")
        elif command:
            named = command["request"].get("move", {}).get("vms", [])
            wrong = bool(command["invalid"] or set(named) & h.settings[place]["excluded"])
            yield unless((action["accepted"] != wrong or calls_off_split(h, place) and "split" in action["message"])
                         and (action["accepted"] or action["message"]),
                         lambda: f"wrongly taken or refused: {action}")


def forecast_in_silence(h):
    status = next(call["body"] for call in h.reads("/v1/status") if call["body"]["finish_epoch_ms"])
    status["vms"]["unheard"] = 1


def paused_reads(h):
    """The VMs that were read while the evacuation was surely paused. A split group goes on regardless."""
    return ((call, vm) for call, vm in h.vm_reads() if not h.splits_between(vm["vm"], call["sent"], call["done"])
            and all(now["paused"] for now in h.settings_between(call["sent"], call["done"])))


def blame_links(h):
    next(paused_reads(h))[1].update(reason="Waiting for the links.")


@item("reasons", lambda h: h.staged("emptied", "/v1/vms")["body"][0].update(state="BLOCKED", reason=""),
      forecast_in_silence, blame_links)
def reasons(h):
    for call, vm in h.vm_reads():
        yield unless(vm["reason"] and (vm["state"] != "GONE" or h.ended_by(vm["vm"], call["done"]))
                     and (vm["state"] != "IN_DOUBT" or h.lost_between(vm["vm"], call["sent"], call["done"])),
                     lambda: f"{vm['vm']} was {vm['state']}: '{vm['reason']}' {h.when(call['sent'])}")
    for call, vm in paused_reads(h):
        yield unless(vm["state"] == "BLOCKED" or "the links" not in vm["reason"],
                     lambda: f"{vm['vm']} was held by a pause: '{vm['reason']}' {h.when(call['sent'])}")
    for call in h.reads("/v1/status"):
        counts = call["body"]["vms"]
        yield unless(counts["due"] == sum(counts[state] for state in ("moved", "moving", "waiting", "blocked")),
                     lambda: f"the counts {counts} do not add up {h.when(call['sent'])}")
        yield unless(not counts["unheard"] or call["body"]["finish_epoch_ms"] is None,
                     lambda: f"a finish was forecast while VMs needed a silent agent {h.when(call['sent'])}")


def spoil_clock(**fields):
    return lambda h: h.staged("emptied", "/v1/status")["body"].update(fields)


@item("clock-kept", spoil_clock(deadline_epoch_ms=1), spoil_clock(start_epoch_ms=1), spoil_clock(evacuation=9))
def clock_kept(h):
    times = "acknowledged", "start", "deadline"
    for call in (call for call in h.reads("/v1/status") if call["body"]["acknowledged_epoch_ms"]):
        status = call["body"]
        told = [status["evacuation"], status["from_hall"], *(status[f"{name}_epoch_ms"] for name in times)]
        possible = [[now["evacuation"], now["halls"][0], *(now[name] for name in times)]
                    for now in h.settings_between(call["sent"], call["done"])]
        yield unless(told in possible, lambda: f"the clock was {told}, not {possible[-1]} {h.when(call['sent'])}")


def leaders(h):
    return [call for call in h.reads("/v1/replica") if call["body"]["state"] == "LEADER"]


@item("one-leader", lambda h: h.raw["record"].append({**leaders(h)[0], "replica": "usurper"}))
def one_leader(h):
    by_term = {}
    for call in leaders(h):
        term = call["body"]["term"]
        yield unless(by_term.setdefault(term, call["replica"]) == call["replica"], lambda: f"two led term {term}")


@item("recovers", lambda h: h.of("stage")[0]["states"].update({"scheduler-0": "WAITING"}))
def recovers(h):
    ready = ["FOLLOWER"] * (h.scenario.replicas - 1) + ["LEADER"]
    for line in h.of("gave-up"):
        yield line["why"]
    for stage in h.of("stage"):
        yield unless(sorted(map(str, stage["states"].values())) == ready and not stage["dead"],
                     lambda: f"once {stage['stage']}: {stage['states']}, dead {stage['dead']}")
    hosts = h.staged("emptied", "/v1/status")["body"]["hosts"]
    yield unless(hosts["connected"] == len(h.hall.hosts), lambda: f"agents stayed silent: {hosts['silent']}")


@item("status-codes", lambda h: h.reads("/v1/status")[-1].update(status=500))
def status_codes(h):
    for call in h.of("http"):
        allowed = (None, 200, 307, 409, 429, 503) + ((400,) if "reused" in call else ())
        if call["path"].startswith("/v1/vm?") and not h.surely_listed(call["path"].split("=")[1], call):
            allowed += (404,)
        yield unless("door" in call or call["status"] in allowed,
                     lambda: f"{call['path']} gave {call['status']} {call['body']} {h.when(call['sent'])}")
    for call in h.of("cli"):
        allowed = [call["expect"]] if "expect" in call else [0, 1, 2] + [3] * ("survey" in call["words"])
        yield unless(call["status"] in allowed and "\tat " not in call["error"],
                     lambda: f"waves {' '.join(call['words'])} exited with {call['status']}: {call['error']}")


def doors(h):
    return [call for call in h.of("http") if "door" in call]


@item("access", lambda h: next(call for call in doors(h) if call["request"]).update(status=200), only=["storm"])
def access(h):
    silent = None
    for call in doors(h):
        if call["status"] is None and "timed out" in call["body"]:
            silent = f"{call['door']} had no answer {h.when(call['sent'])}"
            continue
        yield unless(call["status"] in DOORS[call["door"]][bool(call["request"])],
                     lambda: f"{call['door']} got {call['status']} from {call['path']} at {call['replica']}")
    if silent:
        raise Unknown(silent)


@item("no-traces", lambda h: h.raw["logs"]["scheduler-0.log"].append("\tat waves.Main.main"), only=["storm"])
def no_traces(h):
    """Neither the storm nor a client that hangs up in mid-request leaves a stack trace in a server's log."""
    if not h.of("hang-up"):
        raise Unknown("no client hung up")
    for name, log in h.raw["logs"].items():
        frames = [line.strip() for line in log if line.startswith("\tat ")]
        yield unless(not frames, lambda: f"{name} has {len(frames)} lines of stack traces, the first {frames[0]}")
