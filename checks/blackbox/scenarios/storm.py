"""Restless operators, while schedulers, agents and the network fail."""
import time
from random import Random

from .. import faults, hall
from ..night import FAULTS_S, Scenario, meanwhile


def cuts(seed):
    return faults.cuts(Random(f"{seed}/cuts"), FAULTS_S)


def distant_cuts(seed):
    """The halls are surely cut apart twice, once for less than a lease, with the drawn cuts between."""
    return [hall.LabFault(4.5, "cut-halls", "halls", 0.7), *cuts(seed),
            hall.LabFault(FAULTS_S - 4, "cut-halls", "halls", 3)]


def rage(night):
    with meanwhile(night.over, *night.operators(), *night.viewers(),
                   lambda: night.damage.on_schedulers(night.random("schedulers")),
                   lambda: night.damage.on_agents(night.random("agents"))):
        time.sleep(FAULTS_S)


def play(night):
    night.caller.try_doors()
    night.damage.copy_disks()
    with night.cluster.following_events():
        night.begin()
        rage(night)
        night.settle()
        night.end()


SCENARIO = Scenario("storm", play, cuts)
DISTANT = Scenario("distant", play, distant_cuts, round_trip_ms=50)
