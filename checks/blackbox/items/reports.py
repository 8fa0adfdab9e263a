"""Items that hold the cluster's own report of the night against what the hypervisors saw."""
from datetime import datetime

from .. import hall
from ..history import Unknown
from ..item import item, unless
from .guests import throttles
from .links import directions

GIB = 2 ** 30
ROUNDING_S = 1
# A source reports four times a second, and sends for one lease if nobody hears it.
REPORTED_S, LEASE_S = 0.25, 1.5
STREAM_BYTES_PER_S = hall.STREAM_GBPS * hall.GBPS


def rows(h, stage="restarted"):
    for report in h.of("report"):
        if report["stage"] == stage:
            return {row["vm"]: row for row in report["rows"]}
    raise Unknown(f"no report was made once {stage}")


def spoil(column, value):
    return lambda h: next(row for row in rows(h).values() if row["state"] == "moved").update({column: value})


def seen(h, name, vm):
    return [event for event in h.events("hypervisor", name) if event["vm"] == vm]


@item("report-kept", spoil("attempts", "99"))
def report_kept(h):
    before, after = rows(h, "emptied"), rows(h)
    for vm in h.vms:
        yield unless(before.get(vm) == after.get(vm), lambda: f"a restart turned {before.get(vm)} into {after.get(vm)}")


def drop_row(h):
    report = next(report for report in h.of("report") if report["stage"] == "restarted")
    report["rows"].remove(rows(h)[h.switchovers[0].vm])


@item("report-moves", spoil("to_host", "a-2"), spoil("attempts", "0"), spoil("switch_utc", "2001-01-01T00:00:00Z"),
      drop_row)
def report_moves(h):
    """An attempt may end before any hypervisor hears of it, so the report may count more than they do."""
    true_clocks = not any(fault["action"].startswith("clock") for fault in h.faults)
    for vm, row in ((vm, rows(h).get(vm)) for vm in h.vms):
        crossings, home = [pause for pause in h.switchovers if pause.vm == vm], h.vms[vm].host
        copied = seen(h, "Sending", vm)
        yield unless(row["from_host"] == home if row else hall.HALL_OF[home] == hall.TARGET and not copied,
                     lambda: f"{vm} began on {home}: {row}")
        if row and crossings:
            last, attempts = crossings[-1], len(seen(h, "Receiving", vm))
            states = ["moved" if hall.HALL_OF[last.host] == hall.TARGET else "returned"]
            states += ["cancelled", "staying"] * (None in h.settings[-1]["due"][vm])
            states = ["gone"] if vm in h.deaths else states
            yield unless(row["to_host"] == last.host and row["state"] in states,
                         lambda: f"{vm} ended on {last.host}: {row}")
            yield unless(int(row["attempts"]) >= attempts, lambda: f"{vm} had {attempts} attempts: {row}")
            at = datetime.fromisoformat(row["switch_utc"]).timestamp() if row["switch_utc"] else 0
            yield unless(not true_clocks and at > h.zero - 600
                         or last.began - ROUNDING_S <= at <= last.ended + ROUNDING_S,
                         lambda: f"{vm} last switched {h.when(last.began)}, not at {at - h.zero:.2f} s")


def source_died(h, host, began, ended):
    return any(fault["action"] in ("kill", "power-off") and host in fault["names"]
               for fault in h.faults_between(began, ended, [host]))


def unreported(h, arrivals, host, at):
    """The most that a source can have sent since its last report: no more than a stream, or than all links carried."""
    faults = h.faults_between(at - LEASE_S, at, [host])
    since = min([at] + [fault["began"] for fault in faults]) - REPORTED_S
    return min((LEASE_S if faults else REPORTED_S) * STREAM_BYTES_PER_S,
               sum(each.possibly(since, at) for each in arrivals))


def bytes_sent(h, arrivals, vm):
    """(least that the report must count, all) for each attempt. An aborted one is charged as of its last report."""
    for began, ended in zip(seen(h, "Sending", vm), seen(h, "Sent", vm)):
        host, size, at = began["host"], ended["bytes"], ended["atS"]
        pause = next((each for each in h.pauses if each.vm == vm and began["atS"] <= each.began <= at), None)
        if pause and pause.host != pause.source:
            yield size, size
        elif source_died(h, host, began["atS"], pause.ended if pause else at):
            yield 0, size
        else:
            yield max(size - unreported(h, arrivals, host, at), 0), size


def running_s(h, vm, began, ended):
    """A throttle slows a guest only while it runs. The rest is its pause."""
    return ended - began - sum(max(min(ended, each.ended) - max(began, each.began), 0)
                               for each in h.pauses if each.vm == vm)


def costs(h, arrivals, vm):
    """For each column: the least that it may hold, the true figure, and its slack."""
    sent = list(bytes_sent(h, arrivals, vm))
    pauses = [(each.ended - each.began, each.host == each.source and source_died(h, each.host, each.began, each.ended))
              for each in h.pauses if each.vm == vm]
    spells = [(share * running_s(h, vm, began, ended),
               any(source_died(h, host, began, ended + LEASE_S) for host in h.hosts(vm, began, began)))
              for name, share, began, ended in throttles(h) if name == vm]
    return {"sent_gib": (sum(least for least, _ in sent) / GIB, sum(size for _, size in sent) / GIB, 0.1),
            "pause_ms": (max((size for size, lost in pauses if not lost), default=0) * 1000,
                         max((size for size, _ in pauses), default=0) * 1000, 250),
            "throttle_s": (sum(size for size, lost in spells if not lost), sum(size for size, _ in spells), 0.5)}


def forget_bytes(h):
    rows(h)[h.switchovers[0].vm].update(sent_gib="0")


@item("report-costs", spoil("sent_gib", "99"), spoil("pause_ms", "99000"), spoil("throttle_s", "99"), forget_bytes)
def report_costs(h):
    arrivals = [each for _, each in directions(h)]
    for vm, row in rows(h).items():
        for column, (least, true, slack) in costs(h, arrivals, vm).items():
            yield unless(least - max(slack, least / 10) <= float(row[column] or 0) <= true + max(slack, true / 10),
                         lambda: f"{vm}'s {column} is {row[column] or 'empty'}, and was {true:.2f}, "
                                 f"of which {least:.2f} must be counted")
