"""Restless operators, while schedulers, agents and the network fail."""
import time
from random import Random

from .. import faults
from ..night import FAULTS_S, Scenario, meanwhile


def cuts(seed):
    return faults.cuts(Random(f"{seed}/cuts"), FAULTS_S)


def rage(night):
    with meanwhile(night.over, *night.operators(), *night.viewers(),
                   lambda: night.damage.on_schedulers(night.random("schedulers")),
                   lambda: night.damage.on_agents(night.random("agents"))):
        time.sleep(FAULTS_S)


def play(night):
    night.caller.try_doors()
    night.damage.copy_disks()
    night.begin()
    rage(night)
    night.settle()
    night.end()


SCENARIO = Scenario("storm", play, cuts)
