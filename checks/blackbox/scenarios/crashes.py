"""The storm's operators and kills, while destinations lose guests in mid-switchover and clocks go wrong."""
import itertools
import threading
from random import Random

from .. import clients, hall
from ..night import FAULTS_S, Scenario, meanwhile
from . import storm

DRIFT = 0.08
# Less than a lease, so that the lanes go on sending.
SHORT_LEAP_S = 0.5
THINK_S = 1.5


def lab_faults(seed):
    """Drifts do not overlap, and no agent's clock runs fast: the budget's promise assumes both."""
    random, rows = Random(f"{seed}/crashes"), []
    steps = itertools.cycle(random.sample(["stopped", "received", "resume", "resume"], 4))
    for at_s in range(2, FAULTS_S - 5, 7):
        rows.append(hall.LabFault(at_s, "kill-hypervisor", "busy-destination", step=next(steps)))
        action, target, amount = random.choice([
            ("clock-jump", "leader", random.randint(2, 20)), ("clock-jump", "leader", -random.randint(2, 5)),
            ("clock-jump", "busy-source", random.randint(2, 3600)), ("clock-jump", "busy-destination", 60),
            ("clock-drift", "leader", DRIFT), ("clock-drift", "leader", -DRIFT),
            ("clock-drift", f"agent:{random.choice(hall.HOSTS)}", -DRIFT)])
        rows.append(hall.LabFault(at_s + 3, action, target, 5 if action == "clock-drift" else 0, amount=amount))
        rows.append(hall.LabFault(at_s + 5, "clock-jump", "busy-source", amount=SHORT_LEAP_S))
    return rows


def resolve_doubts(operator):
    """Follows the runbook after a moment's thought. Also resolves VMs in no doubt, and repeats that late."""
    refused = {}
    while not operator.over.wait(0.2):
        stopped = operator.read("/v1/status")["stopped"]
        doubts = [vm["vm"] for vm in stopped if vm["state"] == "IN_DOUBT"]
        if doubts:
            for vm in set(doubts) & set(refused):
                operator.send(refused[vm], [])
            operator.over.wait(THINK_S)
        elif stopped or operator.random.random() < 0.1:
            doubts = [stopped[0]["vm"] if stopped else operator.random.choice(operator.vms)]
        for vm in doubts:
            call = operator.command(clients.resolve(vm))
            if call["status"] == 409:
                refused[vm] = call["request"]


def play(night):
    night.damage.copy_disks()
    resolver = clients.Client(night.cluster, "resolver", night.random("resolver"), threading.Event())
    with meanwhile(resolver.over, lambda: resolve_doubts(resolver)):
        night.begin()
        storm.rage(night)
        night.settle()
        night.end()


SCENARIO = Scenario("crashes", play, lab_faults)
