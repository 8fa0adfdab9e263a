"""Items on the operator's resume program, which writes down each of its runs."""
from ..item import item, unless
from ..scenarios.ruled import FAILING, WORDS
from .events import logged

ONLY = ["ruled", "published"]


def runs(h, vm):
    return sorted((run for run in h.raw["program"] if run["vm"] == vm), key=lambda run: run["at"])


def skip_runs(h):
    h.raw["program"][:] = [run for run in h.raw["program"] if run["vm"] != h.switchovers[0].vm]


def run_early(h):
    pause = h.switchovers[0]
    h.raw["program"].append({"vm": pause.vm, "host": pause.host, "at": pause.began})


def run_stale(h):
    pause = h.switchovers[-1]
    h.raw["program"].append({"vm": pause.vm, "host": pause.source, "at": runs(h, pause.vm)[-1]["at"] + 1})


@item("program-runs", skip_runs, run_early, run_stale, only=ONLY)
def program_runs(h):
    """It runs after each move, and only while the guest is on that host. `pause` sees that a slow one holds none up."""
    for vm in h.vms:
        moves = [pause for pause in h.switchovers if pause.vm == vm]
        stays = [(move.host, move.ended, following.ended if following else float("inf"))
                 for move, following in zip(moves, moves[1:] + [None])]
        for host, began, ended in stays:
            yield unless(any(run["host"] == host and began <= run["at"] <= ended for run in runs(h, vm)),
                         lambda: f"it never ran for {vm}, which resumed on {host} {h.when(began)}")
        for run in runs(h, vm):
            yield unless(any(run["host"] == host and began <= run["at"] <= ended for host, began, ended in stays),
                         lambda: f"it ran for {vm} on {run['host']}, where the guest was not, {h.when(run['at'])}")


def failures(h):
    return h.staged("restarted", "/v1/status")["body"]["failed_programs"]


@item("program-fails", lambda h: failures(h).clear(), lambda h: failures(h)[0].update(reason="It failed."),
      lambda h: logged(h, "PROGRAM_FAILED")[0].update(vm="shop-1"), only=ONLY)
def program_fails(h):
    """Status, even after every scheduler's restart, and the events have the run that fails, in its own words."""
    host = [pause.host for pause in h.switchovers if pause.vm == FAILING][-1:]
    yield unless([(each["vm"], each["host"], WORDS in each["reason"]) for each in failures(h)]
                 == [(FAILING, each, True) for each in host], lambda: f"status gave the failures {failures(h)}")
    told = {(line["vm"], WORDS in line["reason"]) for line in logged(h, "PROGRAM_FAILED")}
    yield unless(told == {(FAILING, True)}, lambda: f"the events gave the failures {told}")
