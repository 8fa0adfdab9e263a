"""One operator works through the runbook, with files that keep changing, and the leader fails after most steps."""
import math
import time

from .. import clients
from ..night import SETTLE_LIMIT_S, Scenario, meanwhile, wait_until

RACK = "rack-a2"
TRIAL, LEFT_OUT = "plain-4", "plain-0"
HELD_S = 0.25


def files(night, name, believed):
    believed.write(night.cluster.out / name)
    return night.cluster.out / name, believed


def lose_destination(night):
    """A trial move's destination goes silent after confirming, while the leader is frozen. It runs no guest."""
    cluster, operator, damage = night.cluster, night.operator, night.damage
    leader = cluster.leader_first()[0]
    night.caller.command(clients.move([TRIAL]))
    _, destination = damage.await_switchover(SETTLE_LIMIT_S) or (None, None)
    if not destination:
        raise TimeoutError(f"{TRIAL} did not move")
    with damage.recorded("kill", [destination]):
        with damage.frozen([leader]):
            time.sleep(HELD_S)
            cluster.kill(destination)
        time.sleep(2)
        committed = night.caller.vm(TRIAL)["host"] == destination != cluster.running_on()[TRIAL]
        if committed:
            operator.command(clients.host_off(destination))
            time.sleep(2)
        cluster.start(destination)
    wait_until(lambda: night.caller.vm(TRIAL)["state"] == "MOVED", SETTLE_LIMIT_S)
    operator.command(clients.move([TRIAL], back=True))
    wait_until(night.idle, SETTLE_LIMIT_S)
    return committed


def empty_one_rack(night, site, random):
    """The writer is first blocked by its limits, then throttled, then has its throttle taken away, then moves."""
    operator = night.operator
    operator.command(clients.limits("writer", 200, 0))
    operator.command(clients.evacuate(*site, rack=RACK, start=math.ceil(time.time()) + 6))
    night.damage.fail_over(random)
    wait_until(lambda: night.status()["vms"]["due"] - night.status()["vms"]["moved"] == 1, 30)
    operator.command(clients.limits("writer", 400, 90))
    wait_until(lambda: (night.caller.vm("writer")["copy"] or {}).get("throttle"), 20, every_s=0.05)
    night.caller.command(clients.limits("writer", 200, 10))
    time.sleep(4)
    operator.command(clients.limits("writer", 1500, 70))
    night.damage.fail_over(random)
    wait_until(lambda: night.idle() and RACK in night.status()["racks"]["safe"] and night.cluster.ready(),
               SETTLE_LIMIT_S)
    night.look("narrowed")


def empty_the_rest(night, random):
    """The new files still put every VM on its old host."""
    world, operator = night.cluster.hall, night.operator
    operator.command(clients.exclude([LEFT_OUT], True))
    operator.command(clients.budget("south", 1))
    operator.command(clients.pause(True))
    second = files(night, "second-site", world.without(LEFT_OUT, "plain-1", "plain-2")._replace(share=0.2))
    operator.command(clients.survey(*second))
    operator.command(clients.evacuate(*second))
    operator.command(clients.move([random.choice(["plain-3", "plain-6", "plain-7", "search-1"])], first=True))
    night.damage.fail_over(random)
    operator.command(clients.pause(False))
    time.sleep(4)
    start = math.ceil(time.time()) + 14
    night.caller.command(clients.schedule(start, start + 3600))
    night.damage.fail_over(random)
    wait_until(lambda: time.time() > start + 2, 20)
    night.settle()
    operator.command(clients.exclude([LEFT_OUT], False))


def play(night):
    operator, random = night.operator, night.random("steering")
    first = files(night, "first-site", night.cluster.hall.without("b-3", "plain-8"))
    operator.command(clients.survey(*first))
    with meanwhile(night.over, *night.viewers()):
        operator.command(clients.cordon("b-1", True))
        any(lose_destination(night) for _ in range(3))
        operator.command(clients.cordon("b-1", False))
        empty_one_rack(night, first, random)
        empty_the_rest(night, random)
        night.end()


SCENARIO = Scenario("steering", play)
