"""The storm's operators on a lab that spans machines, which somebody else breaks. It runs on both halls' machines."""
import time

from ..night import SETTLE_LIMIT_S, Scenario, meanwhile, wait_until

FAULTS_S = 150
# For whoever breaks the machines to take every scheduler down, and to start them again.
RESTART_S = 600


def await_outage(night):
    cluster = night.cluster
    print("Now take every scheduler down, and start them again.", flush=True)
    if not wait_until(lambda: not any(cluster.states().values()), RESTART_S):
        raise TimeoutError("the schedulers were never all down")
    wait_until(cluster.ready, RESTART_S)


def rage(night, *clients):
    with meanwhile(night.over, *clients, lambda: night.damage.on_agents(night.random(min(night.cluster.processes)))):
        time.sleep(FAULTS_S)


def play(night):
    wait_until(night.cluster.ready, SETTLE_LIMIT_S)
    if "b-1" not in night.cluster.processes:
        wait_until(lambda: night.status()["acknowledged_epoch_ms"], SETTLE_LIMIT_S)
        rage(night)
        await_outage(night)
        time.sleep(20)
        return
    with night.cluster.following_events():
        night.operator.evacuate()
        rage(night, *night.operators(), *night.viewers())
        night.settle()
        night.end(lambda: await_outage(night))


SCENARIO = Scenario("machines", play, spans_machines=True)
