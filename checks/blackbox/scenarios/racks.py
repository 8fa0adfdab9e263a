"""An emptied hall is tempted to call its racks safe too soon, and the leader fails after most steps."""
import time

from .. import clients, hall
from ..night import SETTLE_LIMIT_S, Scenario, meanwhile, wait_until

LARGE, SMALL = "rack-a1", "rack-a2"
# Their spread group sends them to every host of the hall, so to both racks.
SPREAD = ["search-1", "search-2", "search-3"]
WATCHED_S = 2
FREED_S = 15


def expect_safe(night, *racks):
    """Records a read that must call just these racks safe, once every agent has had time to reach the leader."""
    wait_until(lambda: night.status()["racks"]["safe"] == list(racks), FREED_S)
    night.caller.read("/v1/status", safe=racks)


def fail_over(night, random):
    night.damage.fail_over(random)
    wait_until(night.cluster.ready, SETTLE_LIMIT_S)
    time.sleep(WATCHED_S)


def empty_again(night):
    wait_until(night.idle, SETTLE_LIMIT_S)
    night.caller.evacuate()
    wait_until(night.idle, SETTLE_LIMIT_S)
    expect_safe(night, LARGE, SMALL)


def empty_but_for_a_ghost(night, random):
    world = night.cluster.hall
    site = night.files("haunted-site", world._replace(vms=world.vms | {hall.GHOST: hall.Vm(hall.GHOST_HOST, 0.5)}))
    night.operator.command(clients.evacuate(*site))
    wait_until(night.idle, SETTLE_LIMIT_S)
    fail_over(night, random)
    expect_safe(night, LARGE)
    night.look("haunted")
    night.cluster.cli(["status", "--watch"], expect=1)
    night.operator.command(clients.resolve_gone(hall.GHOST))
    expect_safe(night, LARGE, SMALL)


def ask_back_behind_a_pause(night, random):
    """Cordons, a cancel and an exclusion each free racks for a while. In the end the guests do come back."""
    command = night.caller.command
    command(clients.pause(True))
    command(clients.move(SPREAD + ["shop-1"], back=True))
    fail_over(night, random)
    command(clients.cordon("a-3", True))
    command(clients.cordon("a-1", True))
    expect_safe(night, SMALL)
    command(clients.cancel_all())
    expect_safe(night, LARGE, SMALL)
    command(clients.move(SPREAD + ["shop-1"], back=True))
    command(clients.exclude(SPREAD + ["shop-1"], True))
    time.sleep(WATCHED_S)
    command(clients.exclude(SPREAD + ["shop-1"], False))
    for host in ("a-1", "a-3"):
        command(clients.cordon(host, False))
    fail_over(night, random)
    command(clients.pause(False))
    empty_again(night)


def ask_back_to_a_dead_host(night, random):
    """A host that is declared off takes guests again as soon as its agent is back."""
    with night.damage.recorded("power-off", ["a-3"]):
        night.change_hall("power-off", "a-3")
        expect_safe(night, LARGE)
        night.operator.command(clients.host_off("a-3"))
        expect_safe(night, LARGE, SMALL)
        night.caller.command(clients.move(SPREAD, back=True))
        fail_over(night, random)
        night.power_on("a-3")
    empty_again(night)


def call_off_in_mid_copy(night, random):
    """Partial copies are left in the hall by a cancel, while their agents are frozen and the leader fails."""
    command = night.caller.command
    for link in hall.LINKS:
        command(clients.budget(link, 0.3))
    command(clients.move(SPREAD + ["billing-1"], back=True))
    wait_until(lambda: any(vm["copy"]["sent_bytes"] for vm in night.status()["moving"] if vm["copy"]), FREED_S)
    with night.damage.frozen(["a-1", "a-2", "a-3"]):
        command(clients.cancel_all())
        fail_over(night, random)
    for link in hall.LINKS:
        command(clients.budget(link))
    empty_again(night)


def play(night):
    random = night.random("racks")
    with meanwhile(night.over, *night.viewers()):
        for step in (empty_but_for_a_ghost, ask_back_behind_a_pause, ask_back_to_a_dead_host, call_off_in_mid_copy):
            step(night, random)
        night.settle()
        night.end()


SCENARIO = Scenario("racks", play)
