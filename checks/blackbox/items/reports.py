"""Items that hold the cluster's own report of the night against what the hypervisors saw."""
from datetime import datetime

from .. import hall
from ..history import Unknown
from ..item import item, unless
from .guests import throttles

GIB = 2 ** 30
ROUNDING_S = 1


def rows(h, stage="restarted"):
    for report in h.of("report"):
        if report["stage"] == stage:
            return {row["vm"]: row for row in report["rows"]}
    raise Unknown(f"no report was made once {stage}")


def spoil(column, value):
    return lambda h: rows(h)["shop-1"].update({column: value})


def seen(h, name, vm):
    return [event for event in h.events("hypervisor", name) if event["vm"] == vm]


@item("report-kept", spoil("attempts", "99"))
def report_kept(h):
    before, after = rows(h, "emptied"), rows(h)
    for vm in h.vms:
        yield unless(before.get(vm) == after.get(vm), lambda: f"a restart turned {before.get(vm)} into {after.get(vm)}")


@item("report-moves", spoil("to_host", "a-2"), spoil("attempts", "0"), spoil("switch_utc", "2001-01-01T00:00:00Z"))
def report_moves(h):
    """An attempt may end before any hypervisor hears of it, so the report may count more than they do."""
    true_clocks = not any(fault["action"].startswith("clock") for fault in h.faults)
    for vm, row in ((vm, rows(h).get(vm)) for vm in h.vms):
        crossings, home = [pause for pause in h.switchovers if pause.vm == vm], h.vms[vm].host
        yield unless(row["from_host"] == home if row else hall.HALL_OF[home] == hall.TARGET and not crossings,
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


@item("report-costs", spoil("sent_gib", "99"), spoil("pause_ms", "99000"), spoil("throttle_s", "99"))
def report_costs(h):
    """Each figure may be off by a tenth, or by 0.1 GiB, 0.25 s or 0.5 throttle seconds."""
    for vm, row in rows(h).items():
        pauses = [each.ended - each.began for each in h.pauses if each.vm == vm]
        true = {"sent_gib": (sum(event["bytes"] for event in seen(h, "Sent", vm)) / GIB, 0.1),
                "pause_ms": (max(pauses, default=0) * 1000, 250),
                "throttle_s": (sum(share * (ended - began) for name, share, began, ended in throttles(h) if name == vm),
                               0.5)}
        for column, (value, slack) in true.items():
            yield unless(abs(float(row[column] or 0) - value) <= max(slack, value / 10),
                         lambda: f"{vm}'s {column} is {row[column] or 'empty'}, and was {value:.2f}")
