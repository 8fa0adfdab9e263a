"""Items on groups that cross in several commits."""
from .. import hall
from ..item import item, unless
from .guests import forge


def strand_one(h):
    began = h.zero - 2 * h.hall.split_limit_s
    for at, here, there in ((began, "a-1", "b-1"), (began + h.hall.split_limit_s + 0.1, "b-1", "a-1")):
        forge(h, "Stopped", "ledger-0", here, at)
        forge(h, "Running", "ledger-0", there, at + 0.01)


@item("split-limit", strand_one, only=["staged"])
def split_limit(h):
    """No fault of this scenario hits a group's host or lasts long, so nothing excuses a long split."""
    for split in h.splits:
        yield unless(split.ended - split.first.ended <= h.hall.split_limit_s,
                     lambda: f"{split.group} was split for {split.ended - split.first.ended:.1f} s "
                             f"{h.when(split.first.ended)}")


def while_split(h, kind):
    """(command, split) where the command was surely answered before the group's last commit."""
    return [(command, split) for command in h.commands.values() for split in h.splits
            if command["request"].get(kind) and split.first.ended < command["sent"]
            and any(command["done"] < pause.began and pause.ended <= split.ended for pause in h.switchovers
                    if h.vms[pause.vm].group == split.group)]


def stop_halfway(h):
    command, split = while_split(h, "set_paused")[0]
    h.raw["hypervisor"][:] = [event | {"vm": "plain-0"} if event.get("vm") in h.hall.unit(split.first.vm)
                              and event["event"] == "Running" and event["atS"] >= split.ended else event
                              for event in h.raw["hypervisor"]]


def cancel_silently(h):
    while_split(h, "cancel")[0][0]["answers"][0]["body"].update(accepted=True, continuing=[])


@item("split-finishes", stop_halfway, cancel_silently, only=["staged"])
def split_finishes(h):
    """Under a pause or a cancel, a split group goes on to the hall that it was bound for. A cancel that is taken
    says so.
    """
    for kind in ("set_paused", "cancel"):
        for command, split in while_split(h, kind):
            goal, until = hall.HALL_OF[split.first.host], min(split.ended, split.first.ended + h.hall.split_limit_s)
            yield unless(all(h.halls(vm, until + 1e-6, until + 1e-6) == {goal} for vm in h.hall.unit(split.first.vm)),
                         lambda: f"{split.group} did not finish after {command['request']} {h.when(command['sent'])}")
            if kind == "cancel" and command["answers"][0]["body"]["accepted"]:
                named = set(command["answers"][0]["body"]["continuing"])
                yield unless(named and named <= set(h.hall.unit(split.first.vm)),
                             lambda: f"{command['request']} named {named} as going on {h.when(command['sent'])}")


def surely_split(h, call):
    return {split.group for split in h.splits if split.first.ended < call["sent"]
            and any(call["done"] < pause.began and pause.ended == split.ended for pause in h.switchovers)}


@item("split-shown", lambda h: next(call for call in h.reads("/v1/status") if surely_split(h, call))["body"]
      .update(splits=[]), only=["staged"])
def split_shown(h):
    for call in h.reads("/v1/status"):
        shown = {split["group"] for split in call["body"]["splits"]}
        possible = {split.group for split in h.splits
                    if split.first.began <= call["done"] and split.ended >= call["sent"]}
        yield unless(surely_split(h, call) <= shown <= possible,
                     lambda: f"status showed {shown or 'no group'} as split {h.when(call['sent'])}")
