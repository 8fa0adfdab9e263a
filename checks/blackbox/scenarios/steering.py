"""One operator works through the runbook, with files that keep changing, and the leader fails after most steps."""
import math
import signal
import time

from .. import clients
from ..night import SETTLE_LIMIT_S, Scenario, meanwhile, wait_until

RACK = "rack-a2"
TRIAL, LEFT_OUT = "plain-4", "plain-0"
# For how long each trial keeps the decision from being committed.
HELD_S = 0.25, 0.45, 0.65
# A scheduler that does not lead may take 7 s to let every agent in.
DIALLED_S = 8


def lose_destination(night, held_s):
    """A trial move's destination goes silent while the commit waits for the frozen followers. It runs no guest.

    The leader stays awake, since it commits to no host that has not just answered it.
    """
    cluster, operator, damage = night.cluster, night.operator, night.damage
    leader = night.await_leader()
    followers = [name for name in cluster.states() if name != leader]
    night.caller.command(clients.move([TRIAL]))
    _, destination = damage.await_switchover(SETTLE_LIMIT_S) or (None, None)
    if not destination:
        raise TimeoutError(f"{TRIAL} did not move")
    with damage.recorded("kill", [destination]):
        with damage.frozen(followers):
            time.sleep(held_s)
            cluster.signal(destination, signal.SIGSTOP)
        wait_until(lambda: night.caller.vm(TRIAL)["host"] == destination, 1, every_s=0.05)
        cluster.kill(destination)
        time.sleep(2)
        committed = night.caller.vm(TRIAL)["host"] == destination != cluster.running_on()[TRIAL]
        if committed:
            operator.command(clients.host_off(destination))
            time.sleep(2)
            operator.command(clients.resolve(TRIAL))
            time.sleep(2)
        cluster.start(destination)
    wait_until(lambda: night.caller.vm(TRIAL)["state"] == "MOVED", SETTLE_LIMIT_S)
    operator.command(clients.move([TRIAL], back=True))
    wait_until(night.idle, SETTLE_LIMIT_S)
    return committed


def empty_one_rack(night, site, random):
    """The writer is blocked by its limits, then throttled, then has its throttle taken away, then moves."""
    operator = night.operator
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
    second = night.files("second-site", world.without(LEFT_OUT, "plain-1", "plain-2")._replace(share=0.2))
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


def await_agents(night):
    if not wait_until(lambda: night.cluster.ready() and not night.status()["hosts"]["silent"], SETTLE_LIMIT_S):
        raise TimeoutError("an agent stayed silent")


def mistype_in_failover(night, host):
    """Calls a live host off while the leader is replaced, so that this is among the first things the next one hears."""
    await_agents(night)
    time.sleep(DIALLED_S)
    leader = night.await_leader()
    with night.damage.recorded("kill", [leader]):
        night.cluster.kill(leader)
        night.caller.command(clients.host_off(host), invalid=True, live=True)
        night.cluster.start(leader)
    night.caller.read("/v1/actions")


def play(night):
    operator, random = night.operator, night.random("steering")
    first = night.files("first-site", night.cluster.hall.without("b-3", "plain-8"))
    repeat_cancel = operator.refused(clients.cancel_group("shop"), 2)
    operator.command(clients.survey(*first))
    with meanwhile(night.over, *night.viewers()):
        await_agents(night)
        operator.command(clients.host_off("a-1"), invalid=True, live=True, expect=2)
        operator.command(clients.cordon("b-1", True))
        any(lose_destination(night, held_s) for held_s in HELD_S)
        operator.command(clients.cordon("b-1", False))
        operator.command(clients.limits("writer", 200, 0))
        repeat_evacuate = operator.refused(clients.evacuate_if_it_fits(night.cluster.site, night.cluster.hall), 3)
        empty_one_rack(night, first, random)
        repeat_cancel()
        repeat_evacuate()
        empty_the_rest(night, random)
        night.end()
        repeat_cancel()
        repeat_evacuate()
    for host in ("a-1", "a-2"):
        mistype_in_failover(night, host)


SCENARIO = Scenario("steering", play)
