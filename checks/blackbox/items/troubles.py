"""Items on the troubles with which `waves status` begins."""
from ..history import RECOVERY_S
from ..item import item, unless
from .guests import LISTED_S


def kinds(call):
    return [trouble["kind"] for trouble in call["body"]["verdict"]["troubles"]]


def raise_alarm(kind):
    return lambda h: h.staged("restarted", "/v1/status")["body"]["verdict"]["troubles"].append({"kind": kind})


@item("false-alarms", raise_alarm("RUNS_TWICE"), raise_alarm("STALLED"))
def false_alarms(h):
    """`RUNS_TWICE` needs a second copy. `STALLED` needs a VM that is due, no forecast, and no fresh switchover."""
    for call in h.reads("/v1/status"):
        status, counts = call["body"], call["body"]["vms"]
        has_twin = any(twin["sent"] < call["done"] and call["sent"] < twin["done"] + LISTED_S for twin in h.of("twin"))
        yield unless("RUNS_TWICE" not in kinds(call) or has_twin,
                     lambda: f"status said '{status['verdict']['headline']}' {h.when(call['sent'])}")
        if "STALLED" in kinds(call):
            is_due = counts["due"] > counts["moved"] or any(drain["left"] for drain in status["drains"])
            landed = [pause.vm for pause in h.switchovers
                      if call["done"] - RECOVERY_S < pause.began and pause.ended < call["sent"] - 1]
            yield unless(is_due and not landed and status["finish_epoch_ms"] is None,
                         lambda: f"status said '{status['verdict']['headline']}' with {counts}, the forecast "
                                 f"{status['finish_epoch_ms']} and {landed} just landed {h.when(call['sent'])}")
