"""A group that cannot commit at once crosses back and forth, and the operator gets in its way while it is split."""
import time

from .. import clients, hall
from ..night import SETTLE_LIMIT_S, Scenario, meanwhile, wait_until

GROUP = "ledger"
# Each member converges alone, and together they write faster than the links carry.
MEMBERS = {f"{GROUP}-{n}": hall.Vm(f"a-{n % 3 + 1}", 1, GROUP, throttle_pct=0, dirty_mb_s=350, hot_gib=1)
           for n in range(5)}
HALL = hall.Hall(hall.VMS | MEMBERS, split_limit_s=40).without("writer")


def obstacles(behind, ahead):
    """Pairs of commands and their undoing, given the members that have yet to cross and the hosts that they go to."""
    return {"pause": ([clients.pause(True)], [clients.pause(False)]),
            "cancel": ([clients.cancel(behind[:1])], []),
            "cancel-all": ([clients.cancel_all()], []),
            "exclude": ([clients.exclude(behind[:1], True)], [clients.exclude(behind[:1], False)]),
            "forbid": ([clients.staging(GROUP, False)], [clients.staging(GROUP, True)]),
            "stall": ([clients.limits(vm, 1, 0) for vm in behind[-2:]],
                      [clients.limits(vm, hall.PAUSE_LIMIT_S * 1000, 0) for vm in behind[-2:]]),
            "cordon": ([clients.cordon(host, True) for host in ahead], [clients.cordon(host, False) for host in ahead])}


def halls(cluster):
    return {vm: hall.HALL_OF[host] for vm, host in cluster.running_on().items() if vm in MEMBERS}


def cross(night, obstacle, random):
    cluster, caller = night.cluster, night.caller
    home = halls(cluster)[f"{GROUP}-0"]
    caller.command(clients.move([f"{GROUP}-0"], back=home == hall.TARGET))
    if not wait_until(lambda: len(set(halls(cluster).values())) > 1, 60, every_s=0.05):
        return
    do, undo = obstacles([vm for vm, where in halls(cluster).items() if where == home],
                         [host for host in hall.HOSTS if hall.HALL_OF[host] != home])[obstacle]
    for form in do:
        caller.command(form)
    if random.random() < 0.6:
        night.damage.fail_over(random)
    wait_until(lambda: len(set(halls(cluster).values())) == 1, HALL.split_limit_s + 2)
    time.sleep(1)
    for form in undo:
        caller.command(form)
    wait_until(lambda: len(set(halls(cluster).values())) == 1, SETTLE_LIMIT_S)


def play(night):
    random = night.random("staged")
    with meanwhile(night.over, *night.viewers()):
        night.begin()
        wait_until(lambda: night.status()["vms"]["moved"] == len(HALL.vms) - len(MEMBERS) - 1, 60)
        night.operator.command(clients.staging(GROUP, True))
        drawn = ["pause", "cancel", "stall", *random.sample(["cancel-all", "exclude", "forbid", "cordon"], 2)]
        for obstacle in random.sample(drawn, len(drawn)):
            cross(night, obstacle, random)
        night.settle()
        night.end()


SCENARIO = Scenario("staged", play, hall=HALL)
