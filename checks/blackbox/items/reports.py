"""Items that hold the cluster's own report of the night against what the hypervisors saw."""
import re
from datetime import datetime

from .. import hall
from ..history import Unknown
from ..item import item, unless
from .guests import EARLY_S, forge, throttles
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


def records(h):
    """Each evacuation, with the rows that the cluster gave for it after every scheduler had restarted."""
    return [(each, rows(h, "restarted" if each == h.evacuations[-1] else f"earlier-{each.number}"))
            for each in h.evacuations]


def row_began(h, night, vm):
    """Outside the hall a VM has the row of the last request alone. Only a rebalance follows others here."""
    rebalances = [command["sent"] for command in h.sent("rebalance")]
    outside = night.source not in h.halls(vm, night.began, night.began)
    return min(rebalances) if rebalances and outside else night.began


def is_of(h, night, vm, at):
    """A drain's moves outside the hall count only in a row that begins there, which the drain has added."""
    row = dict(records(h))[night].get(vm, {})
    return row_began(h, night, vm) <= at < night.ended and (
        not h.settings[-1]["drains"] or night.source in h.halls(vm, at, at)
        or row.get("from_host") in h.hosts(vm, at, at))


def seen(h, night, name, vm):
    return [event for event in h.events("hypervisor", name)
            if event["vm"] == vm and is_of(h, night, vm, event["atS"])]


def pauses(h, night, vm):
    return [pause for pause in h.pauses if pause.vm == vm and is_of(h, night, vm, pause.began)]


@item("report-kept", spoil("attempts", "99"))
def report_kept(h):
    before, after = rows(h, "emptied"), rows(h)
    for vm in h.vms:
        yield unless(before.get(vm) == after.get(vm), lambda: f"a restart turned {before.get(vm)} into {after.get(vm)}")


def earlier_rows(h):
    return next(iter(rows(h, "earlier-1").values()))


@item("own-record", lambda h: earlier_rows(h).update(attempts="99"),
      lambda h: h.staged("earlier-1", "/v1/night")["body"]["status"]["racks"].update(safe=["rack-a1"]),
      lambda h: h.staged("earlier-2", "/v1/night")["body"]["status"].update(deadline_epoch_ms=1), only=["return"])
def own_record(h):
    """An evacuation that another has followed keeps its rows, its halls and its times, and calls no rack safe."""
    for night in h.evacuations[:-1]:
        then, later = f"evacuation-{night.number}", f"earlier-{night.number}"
        for vm in h.vms:
            before, after = rows(h, then).get(vm), rows(h, later).get(vm)
            yield unless(before == after, lambda: f"evacuation {night.number} turned {before} into {after}")
        before, after = h.staged(then, "/v1/status")["body"], h.staged(later, "/v1/night")["body"]["status"]
        for field in ("evacuation", "from_hall", "to_hall", "start_epoch_ms", "deadline_epoch_ms", "bytes_moved"):
            yield unless(before[field] == after[field],
                         lambda: f"evacuation {night.number}'s {field} was {before[field]}, and is {after[field]}")
        yield unless(not after["racks"]["safe"], lambda: f"evacuation {night.number} still calls {after['racks']} safe")


def first_row(h):
    return next(rows(h)[pause.vm] for pause in h.switchovers
                if pause.vm in rows(h) and row_began(h, h.evacuations[-1], pause.vm) == h.evacuations[-1].began)


def drop_row(h):
    report = next(report for report in h.of("report") if report["stage"] == "restarted")
    report["rows"].remove(first_row(h))


@item("report-moves", spoil("to_host", "a-2"), spoil("attempts", "0"), spoil("switch_utc", "2001-01-01T00:00:00Z"),
      drop_row)
def report_moves(h):
    """An attempt may end before any hypervisor hears of it, so the report may count more than they do."""
    true_clocks = not any(fault["action"].startswith("clock") for fault in h.faults)
    for night, vm, row in ((night, vm, told.get(vm)) for night, told in records(h) for vm in h.vms):
        crossings = [pause for pause in pauses(h, night, vm) if pause.host != pause.source]
        began = row_began(h, night, vm)
        copied, (home,) = seen(h, night, "Sending", vm), h.hosts(vm, began, began)
        yield unless(row["from_host"] == home if row else hall.HALL_OF[home] in night.targets and not copied,
                     lambda: f"{vm} began on {home}: {row}")
        if row and crossings:
            last, attempts = crossings[-1], len(seen(h, night, "Receiving", vm))
            states = ["moved" if hall.HALL_OF[last.host] in night.targets else "returned"]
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


def unreported(h, arrivals, vm, host, at):
    """The most memory that can have left since its last report: no more than a stream, or than all links carried."""
    packed = 1 if vm == hall.SECRETIVE else min(share for _, share in hall.spells(vm))
    faults = h.faults_between(at - LEASE_S, at, [host])
    since = min([at] + [fault["began"] for fault in faults]) - REPORTED_S
    return min((LEASE_S if faults else REPORTED_S) * STREAM_BYTES_PER_S,
               sum(each.possibly(since, at) for each in arrivals) / packed)


def bytes_sent(h, arrivals, night, vm):
    """(least that the report must count, all) for each attempt. An aborted one is charged as of its last report."""
    for began, ended in zip(seen(h, night, "Sending", vm), (
            event for event in h.events("hypervisor", "Sent")
            if event["vm"] == vm and event["atS"] >= row_began(h, night, vm))):
        host, size, at = began["host"], ended["bytes"], ended["atS"]
        pause = next((each for each in h.pauses if each.vm == vm and began["atS"] <= each.began <= at), None)
        if pause and pause.host != pause.source:
            yield size, size
        elif source_died(h, host, began["atS"], pause.ended if pause else at):
            yield 0, size
        else:
            yield max(size - unreported(h, arrivals, vm, host, at), 0), size


def running_s(h, vm, began, ended):
    """A throttle slows a guest only while it runs. The rest is its pause."""
    return ended - began - sum(max(min(ended, each.ended) - max(began, each.began), 0)
                               for each in h.pauses if each.vm == vm)


def costs(h, arrivals, night, vm):
    """For each column: the least that it may hold, the true figure, and its slack."""
    sent = list(bytes_sent(h, arrivals, night, vm))
    stops = [(each.ended - each.began, each.host == each.source and source_died(h, each.host, each.began, each.ended))
             for each in pauses(h, night, vm)]
    spells = [(share * running_s(h, vm, began, ended),
               any(source_died(h, host, began, ended + LEASE_S) for host in h.hosts(vm, began, began)))
              for name, share, began, ended in throttles(h) if name == vm and is_of(h, night, vm, began)]
    return {"sent_gib": (sum(least for least, _ in sent) / GIB, sum(size for _, size in sent) / GIB, 0.1),
            "pause_ms": (max((size for size, lost in stops if not lost), default=0) * 1000,
                         max((size for size, _ in stops), default=0) * 1000, 250),
            "throttle_s": (sum(size for size, lost in spells if not lost), sum(size for size, _ in spells), 0.5)}


def forget_bytes(h):
    first_row(h).update(sent_gib="0")


def forget_pause(h):
    forge(h, "Stopped", "search-1", "a-1", h.zero - EARLY_S)
    forge(h, "Running", "search-1", "a-1", h.zero - EARLY_S + 99)
    records(h)[0][1]["search-1"].update(pause_ms="", unmeasured="a pause was not timed")


def forget_throttle(h):
    forge(h, "Throttled", "search-1", "a-1", h.zero - EARLY_S, throttle=0.5)
    forge(h, "Throttled", "search-1", "a-1", h.zero - EARLY_S + 4, throttle=0)


def figure(row, column):
    """Where a pause was not timed, the cell is empty and the row gives a lower bound."""
    bound = re.search(r"at least (\d+) ms", row["unmeasured"]) if column == "pause_ms" else None
    return float(row[column] or (bound[1] if bound else 0))


@item("report-costs", spoil("sent_gib", "99"), spoil("pause_ms", "99000"), spoil("throttle_s", "99"), forget_bytes,
      forget_pause, forget_throttle)
def report_costs(h):
    arrivals = [each for _, each in directions(h)]
    for night, vm, row in ((night, *entry) for night, told in records(h) for entry in told.items()):
        for column, (least, true, slack) in costs(h, arrivals, night, vm).items():
            yield unless(least - max(slack, least / 10) <= figure(row, column) <= true + max(slack, true / 10),
                         lambda: f"{vm}'s {column} is {figure(row, column)}, and was {true:.2f}, "
                                 f"of which {least:.2f} must be counted")
