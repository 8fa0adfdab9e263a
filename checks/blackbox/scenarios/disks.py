"""Disks are seeded and moved among three halls, while hosts are drained, guests come and go, and nodes fail."""
import time
from random import Random

from .. import clients, faults, hall
from ..hall import Disk
from ..night import SETTLE_LIMIT_S, Scenario, meanwhile, wait_until
from . import drains

CUTS_S = 150
# It is held back in one rack, while the other has no guest left and serves its disk.
STRAGGLER, SERVING_HOST = "plain-0", "a-3"
HALL = drains.HALL._replace(
    stores={"nfs-a": hall.Store(hall.SOURCE, hall.RACK_OF[SERVING_HOST], "nfs-b", 250),
            "nfs-b": hall.Store(hall.TARGET, "rack-b2")},
    disks={"shop-1": Disk(3, cached=0.5), "shop-2": Disk(2, "nfs-a"), "billing-1": Disk(4, write_mb_s=20),
           "billing-2": Disk(4, packed=0.5), "search-1": Disk(3, cached=0.5), "search-2": Disk(3),
           STRAGGLER: Disk(2, "nfs-a"), "plain-1": Disk(2, "nfs-a", cached=0.5), "plain-2": Disk(5),
           "plain-3": Disk(2, "nfs-b", cached=0.5), "plain-4": Disk(6, packed=0.5), "plain-6": Disk(5, write_mb_s=30),
           hall.SECRETIVE: Disk(3, packed=0.5, cached=0.5), "writer": Disk(2), "resident": Disk(1),
           "neighbour": Disk(1, "nfs-b"), "patient": Disk(2), "pair-1": Disk(1), "pair-2": Disk(1)},
    disk_gib={"c-1": 8, "c-2": 12}, disk_mb_s={"a-3": 200})


def must(condition, what):
    if not (met := wait_until(condition, SETTLE_LIMIT_S)):
        raise TimeoutError(f"{what} in {SETTLE_LIMIT_S} s")
    return met


def seeds(night, *states):
    return [seed for seed in night.caller.read("/v1/disks")["seeds"] if seed["state"] in states]


def copying(night, random):
    return random.choice(must(lambda: seeds(night, "COPYING") or seeds(night, "SEEDED"), "nothing was seeded"))


def call_off_preparation(night, random):
    night.caller.command(clients.prepare(True))
    copying(night, random)
    time.sleep(random.uniform(1, 3))
    night.operator.command(clients.prepare(False))
    wait_until(lambda: not night.caller.read("/v1/disks")["seeds"], SETTLE_LIMIT_S)
    night.caller.read("/v1/disks", stage="unprepared")


def seed(night, random):
    """The lab's cuts count from an `evacuate`, so one is given whose start is far off."""
    operator, caller = night.operator, night.caller
    operator.command(clients.prepare(True))
    operator.command(clients.evacuate(night.cluster.site, HALL, start=int(time.time()) + hall.WITHIN_S))
    copying(night, random)
    time.sleep(4)
    caller.hold(clients.pause(True), clients.pause(False), 5)
    link = random.choice(["north", "a-core"])
    caller.hold(clients.budget(link, 1), clients.budget(link), 8)
    host = copying(night, random)["destination"]
    caller.hold(clients.cordon(host, True), clients.cordon(host, False), 3)
    doomed = random.choice(["plain-2", "plain-4", "plain-6", "billing-2"])
    night.change_hall(random.choice(["delete", "shutdown"]), doomed)
    night.change_hall("create", "late", "b-2", "--memory-gib", 0.25, "--vcpus", 1, "--dirty-mb-s", 20)
    must(lambda: caller.vm(doomed)["state"] == "GONE", f"{doomed} was not missed")
    operator.command(clients.resolve_gone(doomed))
    operator.command(clients.drain("sick", hosts=["b-3"], priority=9))
    drains.await_empty(caller, "sick")
    time.sleep(5)
    caller.command(clients.end_drain("sick"))
    operator.command(clients.prepare_and_watch())


def move(night, random):
    operator, caller, now = night.operator, night.caller, int(time.time())
    caller.command(clients.exclude([STRAGGLER], True))
    operator.command(clients.schedule(now + 3, now + hall.WITHIN_S))
    caller.command(clients.drain("away", hosts=["c-1"], to=[hall.TARGET], priority=1))
    aside = must(lambda: caller.read("/v1/disks")["set_aside"], "no disk was set aside")
    operator.command(clients.delete_disks([random.choice(aside)["vm"]]))
    must(lambda: SERVING_HOST not in {vm["host"] for vm in caller.read("/v1/vms") if vm["state"] != "GONE"},
         f"{SERVING_HOST} was not emptied")
    operator.command(clients.drain("patch", racks=["rack-b1"], at_once=1))
    caller.command(clients.give_back("patch", drains.await_empty(caller, "patch")))
    caller.command(clients.delete_all_disks())
    caller.command(clients.exclude([STRAGGLER], False))
    operator.command(clients.give_back("patch", drains.await_empty(caller, "patch")))
    drains.await_empty(caller, "away")


def end(night):
    caller = night.caller
    night.settle()
    night.end()
    for path in ("/v1/drains", "/v1/disks"):
        caller.read(path, stage="restarted")
    night.operator.command(clients.delete_all_disks())
    wait_until(lambda: not caller.read("/v1/disks")["set_aside"], SETTLE_LIMIT_S)
    for path in ("/v1/disks", "/v1/actions"):
        caller.read(path, stage="cleared")


def harm_schedulers(night):
    """The first fault takes the majority away while seeds flow."""
    client = night.client("first-fault")
    wait_until(lambda: client.read("/v1/disks")["bytes_per_s"], SETTLE_LIMIT_S)
    night.damage.freeze(night.cluster.members[1:], 3.5)
    night.damage.on_schedulers(night.random("schedulers"))


def play(night):
    random = night.random("disks")
    night.damage.copy_disks()
    night.operator.command(clients.survey(night.cluster.site, HALL))
    with night.cluster.following_events():
        with meanwhile(night.over, *night.viewers(), lambda: drains.watch(night, "drains"),
                       lambda: drains.watch(night, "disks"), lambda: harm_schedulers(night),
                       lambda: night.damage.on_agents(night.random("agents"))):
            call_off_preparation(night, random)
            seed(night, random)
            move(night, random)
        end(night)


SCENARIO = Scenario("disks", play, lambda seed: faults.cuts(Random(f"{seed}/cuts"), CUTS_S), HALL)
