"""A week's routine while schedulers and agents fail: VMs go to chosen hosts, a rack is patched, a hall rebalanced."""
from .. import clients, hall
from ..night import SETTLE_LIMIT_S, Scenario, meanwhile, wait_until
from .drains import await_empty, watch

HALL = hall.Hall(hall.VMS | {f"lodger-{n}": hall.Vm("b-1", 0.5) for n in range(1, 7)}
                 | {"twin-1": hall.Vm("b-1", 0.25, spread="twins"), "twin-2": hall.Vm("b-2", 0.25, spread="twins")})


def finish(night, stage):
    """Waits for every request to end, and notes where the VMs are."""
    def all_ended():
        return all(drain["state"] == "ENDED" for drain in night.caller.read("/v1/drains"))
    if not wait_until(all_ended, SETTLE_LIMIT_S):
        raise TimeoutError(f"a request was still open {SETTLE_LIMIT_S} s before the stage '{stage}' was due")
    night.caller.read("/v1/vms", stage=stage)


def all_answer(client):
    return all(host["state"] == "UP" for host in client.read(f"/v1/fleet/hosts?hall={hall.TARGET}"))


def play(night):
    operator, caller = night.operator, night.caller
    night.damage.copy_disks()
    operator.command(clients.survey(night.cluster.site, HALL))
    finish(night, "surveyed")
    with meanwhile(night.over, *night.viewers(), lambda: watch(night, "drains"),
                   lambda: night.damage.on_schedulers(night.random("schedulers")),
                   lambda: night.damage.on_agents(night.random("agents"))):
        operator.refused(clients.move_to("twin-1", "b-2"), 2)
        operator.command(clients.move_to("lodger-1", "b-2"))
        caller.command(clients.move_to("lodger-2", "b-3"))
        finish(night, "placed")
        operator.command(clients.drain("patch", racks=["rack-b1"], at_once=1, put_back=True))
        caller.command(clients.give_back("patch", await_empty(caller, "patch")))
        operator.command(clients.give_back("patch", await_empty(caller, "patch")))
        finish(night, "patched")
    # A rebalance leaves out a host that does not answer, so a second run would rightly move more.
    wait_until(lambda: all_answer(caller), SETTLE_LIMIT_S)
    operator.command(clients.rebalance(hall.TARGET))
    night.damage.kill([night.await_leader()], 0, "kill")
    finish(night, "rebalanced")
    wait_until(lambda: all_answer(caller), SETTLE_LIMIT_S)
    caller.command(clients.rebalance(hall.TARGET))
    finish(night, "rebalanced-again")
    night.settle()
    night.end()


SCENARIO = Scenario("targets", play, hall=HALL)
