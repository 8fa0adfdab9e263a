"""The hall changes under a slow evacuation: guests are created, shut down and deleted, and hosts lose power."""
import time

from .. import clients, hall
from ..night import SETTLE_LIMIT_S, Scenario, meanwhile, wait_until

UNBORN = {"early": hall.Vm("a-1", 0.5), "late": hall.Vm("a-2", 0.5)}
HALL = hall.Hall(hall.VMS | UNBORN, unborn=tuple(UNBORN))
SOURCE_OFF = "a-3"


def create(night, name):
    vm = UNBORN[name]
    night.change_hall("create", name, vm.host, "--memory-gib", vm.gib, "--vcpus", 1, "--dirty-mb-s", vm.dirty_mb_s)


def least_copied(night, state):
    """A VM in this state with the most left to copy, so that it is likely to be in it still when it is hit."""
    def candidates():
        return [vm for vm in night.caller.read("/v1/vms") if vm["state"] == state and vm["vm"] not in UNBORN]

    found = wait_until(candidates, SETTLE_LIMIT_S)
    if not found:
        raise TimeoutError(f"no VM was {state}")
    return max(found, key=lambda vm: (bool((vm["copy"] or {}).get("sent_bytes")), vm["memory_bytes"]))


def end_guest(night, how, name):
    """A group would wait two minutes for a member that may be rebooting, so the operator says that it is gone."""
    night.change_hall(how, name)
    if HALL.vms[name].group and wait_until(lambda: night.caller.vm(name)["state"] == "GONE", SETTLE_LIMIT_S):
        night.operator.command(clients.resolve_gone(name))


def lose_power(night, host, random):
    with night.damage.recorded("power-off", [host]):
        night.change_hall("power-off", host)
        night.damage.fail_over(random)
        time.sleep(4)
        night.operator.command(clients.host_off(host))
        time.sleep(3)
        night.power_on(host)


def play(night):
    random, operator = night.random("churn"), night.operator
    operator.command(clients.survey(night.cluster.site, HALL))
    for link in hall.LINKS:
        night.caller.command(clients.budget(link, 0.6))
    with meanwhile(night.over, *night.viewers()):
        operator.evacuate()
        create(night, "early")
        for how, state in random.sample([("delete", "MOVING"), ("shutdown", "MOVING"), ("shutdown", "WAITING")], 3):
            end_guest(night, how, least_copied(night, state)["vm"])
            if random.random() < 0.5:
                night.damage.fail_over(random)
        lose_power(night, least_copied(night, "MOVING")["copy"]["destination"], random)
        lose_power(night, SOURCE_OFF, random)
        for link in hall.LINKS:
            night.caller.command(clients.budget(link))
        wait_until(night.idle, SETTLE_LIMIT_S)
        create(night, "late")
        night.damage.fail_over(random)
        wait_until(lambda: hall.HALL_OF[night.cluster.running_on()["late"]] == hall.TARGET, SETTLE_LIMIT_S)
        night.settle()
        night.end()


SCENARIO = Scenario("churn", play, hall=HALL)
