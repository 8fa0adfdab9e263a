"""One hall is emptied into two, over paths that share links, while hosts are drained and nodes fail."""
from .. import clients, hall
from ..night import SETTLE_LIMIT_S, Scenario, meanwhile, wait_until

THIRD = "hall-c"
HALL = hall.Hall(
    hall.VMS | {"neighbour": hall.Vm("b-2", 0.5), "patient": hall.Vm("b-3", 0.5), "late": hall.Vm("b-2", 0.25)}
    | {f"pair-{n}": hall.Vm(f"c-{n}", 0.5, group="pair") for n in (1, 2)},
    hosts=(*hall.HOSTS, "c-1", "c-2"), halls=(hall.SOURCE, hall.TARGET, THIRD), unborn=("late",),
    links=hall.LINKS | {"a-core": (hall.SOURCE, "core"), "core-b": (hall.TARGET, "core"), "core-c": ("core", THIRD)},
    paths={"a-core-b": ("a-core", "core-b"), "a-core-c": ("a-core", "core-c"), "b-core-c": ("core-b", "core-c")})


def hosts_at(client, name, *stages):
    return [each["host"] for drain in client.read("/v1/drains") if drain["name"] == name
            for each in drain["hosts"] if each["stage"] in stages]


def await_empty(client, name):
    if not (empty := wait_until(lambda: hosts_at(client, name, "EMPTY"), SETTLE_LIMIT_S)):
        raise TimeoutError(f"drain {name} emptied no host in {SETTLE_LIMIT_S} s")
    return empty[0]


def watch(night, what):
    client = night.client(f"{what}-viewer")
    while not night.over.wait(0.1):
        night.cluster.http(client.replica(), f"/v1/{what}", who="viewer:eve")


def play(night):
    operator, caller = night.operator, night.caller
    night.damage.copy_disks()
    operator.command(clients.survey(night.cluster.site, HALL))
    for link in HALL.links:
        caller.command(clients.budget(link, 0.4))
    with meanwhile(night.over, *night.viewers(), lambda: watch(night, "drains"),
                   lambda: night.damage.on_schedulers(night.random("schedulers")),
                   lambda: night.damage.on_agents(night.random("agents"))):
        operator.evacuate()
        operator.command(clients.drain("sick", hosts=["b-3"], priority=9))
        caller.command(clients.drain("away", hosts=["c-1"], to=[hall.TARGET], priority=1))
        night.change_hall("create", "late", "b-2", "--memory-gib", 0.25, "--vcpus", 1, "--dirty-mb-s", 20)
        await_empty(caller, "sick")
        night.over.wait(5)
        caller.command(clients.end_drain("sick"))
        operator.command(clients.drain("patch", racks=["rack-b1"], at_once=1))
        caller.command(clients.give_back("patch", await_empty(caller, "patch")))
        for link in HALL.links:
            caller.command(clients.budget(link))
        operator.command(clients.give_back("patch", await_empty(caller, "patch")))
        await_empty(caller, "away")
    night.settle()
    caller.read("/v1/drains", stage="settled")
    night.end()
    caller.read("/v1/drains", stage="restarted")


SCENARIO = Scenario("drains", play, hall=HALL)
