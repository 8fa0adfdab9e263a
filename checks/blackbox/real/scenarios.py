"""The storm on guests of every state and storage, and a run that provokes two of the troubles of `waves status`."""
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from disk_guests import MEMORY_MIB

from .. import clients, faults, hall
from ..night import SETTLE_LIMIT_S, Scenario, meanwhile, wait_until
from .lab import LINK, RealLab
from .owners import STILL, Owner
from .witness import HOSTS

SEEDING_S, STORM_S = 75, 200
# The manual speaks of a minute without progress, and announces a stall once it has lasted 10 s.
CUT_S = 100
TWIN_S = 30


def hall_of(*names, pair=()):
    """A guest's name gives its state, and then its storage."""
    return hall.Hall({name: hall.Vm("a-1", MEMORY_MIB / 1024, "pair" * (name in pair), dirty_mb_s=1, hot_gib=0.01)
                      for name in names}, HOSTS, links={LINK: (hall.SOURCE, hall.TARGET)}, compression=False)


class Slower:
    """Stands in for the event that ends a storm, and stretches each wait on it. Real moves take longer."""

    def __init__(self, over, times):
        self.wait, self.is_set = lambda for_s: over.wait(times * for_s), over.is_set


class Faults(faults.Faults):
    def await_switchover(self, limit_s):
        """An owner's stop of a guest is no switchover."""
        deadline = time.time() + 3 * limit_s
        while hosts := super().await_switchover(deadline - time.time()):
            if any(len(vm.seen) > 1 and not vm.sure for vm in self.cluster.witness.vms.values()):
                break
        return hosts

    def freeze(self, names, for_s):
        super().freeze(names, for_s)
        for host in set(names) & set(HOSTS):
            time.sleep(0.2)
            if not self.cluster.running(host):
                with self.recorded("killed-by-deputy", [host]):
                    self.cluster.revive(host)

    def on_the_rest(self, random):
        while not self.over.wait(random.uniform(5, 10)):
            host, for_s = random.choice(HOSTS), random.uniform(0.5, 4)
            if random.random() < 0.6:
                with self.recorded("cut-halls", []):
                    self.cluster.cut_link(for_s)
            else:
                with self.recorded("kill-libvirt", [host]):
                    self.cluster.kill_libvirt(host, for_s)


def shuttle(client):
    """Sends each VM that is not due to move to the other hall, so that the storm has moves to hit."""
    while not client.over.wait(client.random.uniform(0.5, 1.5)):
        if resting := [vm for vm in client.read("/v1/vms") if vm["state"] in ("MOVED", "STAYING", "CANCELLED")]:
            vm = client.random.choice(resting)
            client.command(clients.move([vm["vm"]], back=vm["hall"] == hall.TARGET))


def steer(client):
    """It cordons nothing: a cordon of the only destination would delete every seed."""
    while not client.over.wait(client.random.uniform(3, 6)):
        vm, gbps = client.random.choice(client.vms), client.random.choice([0, 0.1, 0.1, 0.2])
        client.hold(*client.random.choice([(clients.exclude([vm], True), clients.exclude([vm], False), 1),
                                           (clients.pause(True), clients.pause(False), 0.5)]))
        client.hold(clients.budget(LINK, gbps), clients.budget(LINK), 1.5)


def watch_storage(client):
    while not client.over.wait(0.5):
        client.cluster.http(client.replica(), "/v1/racks?storage=true", who="viewer:eve")


def open_hall(night):
    lab = night.cluster
    owners = {vm: Owner(lab, vm) for vm in lab.guests}
    for vm, owner in owners.items():
        if (state := vm.split("-")[0]) in STILL:
            owner.stop(state)
    lab.start_all()
    wait_until(lambda: all("connected scheduler" in Path(lab.processes[host]["log"]).read_text() for host in HOSTS),
               SETTLE_LIMIT_S)
    return owners


def prepare(night):
    """Seeds most of the VMs, and then lets the evacuation start. Under a preparation, a cancel deletes no seed."""
    lab, caller = night.cluster, night.caller
    night.operator.command(clients.evacuate(lab.site, lab.hall, start=int(time.time()) + hall.WITHIN_S))
    caller.command(clients.prepare(True))
    wait_until(lambda: caller.read("/v1/disks")["seeded"] >= len(lab.guests) - 2, SEEDING_S)
    start = int(time.time()) + 2
    caller.command(clients.schedule(start, start + hall.WITHIN_S))
    time.sleep(5)
    night.damage.freeze(lab.members[1:], 3.5)


def kinds(night):
    lab, owners, slower = night.cluster, open_hall(night), Slower(night.over, 4)
    damage = Faults(lab, Slower(night.over, 6))
    api, steerer = (clients.Client(lab, name, night.random(name), slower) for name in ("api", "steer"))
    cli = clients.Client(lab, "cli", night.random("cli"), Slower(night.over, 15), use_cli=True)
    restless = [lambda owner=owner, vm=vm: owner.fidget(list(STILL), night.random(vm), night.over)
                for vm, owner in owners.items() if vm.startswith("restless")]
    damage.copy_disks()
    with lab.following_events():
        with meanwhile(night.over, *night.viewers(), lambda: watch_storage(night.client("racks"))):
            prepare(night)
            with meanwhile(night.over, lambda: shuttle(api), cli.ask_for_moves, lambda: steer(steerer), *restless,
                           lambda: damage.on_schedulers(night.random("schedulers")),
                           lambda: damage.on_agents(night.random("agents")),
                           lambda: damage.on_the_rest(night.random("rest"))):
                time.sleep(STORM_S)
        night.over.clear()
        with meanwhile(night.over, lambda: night.client("last").watch(lab.members[0]),
                       lambda: watch_storage(night.client("racks"))):
            night.settle()
            night.end()
    for owner in owners.values():
        owner.inspect()
    lab.hosts.ceph["a"].power_off()
    with ThreadPoolExecutor() as pool:
        list(pool.map(Owner.try_out, owners.values()))


def run_a_twin(night, vm):
    """Boots a second guest of that name and UUID, with no disks, on the host that the first has left."""
    lab, file = night.cluster, night.cluster.out / "twin.xml"
    file.write_text(re.sub(r"(?s)<(disk|serial|console|qemu:commandline|metadata)\b.*?</\1>", "",
                           lab.hosts.definition("b-1", vm)))
    sent = time.time()
    lab.hosts.virsh("a-1", "create", file).check_returncode()
    began = time.time()
    time.sleep(TWIN_S)
    night.damage.fail_over(night.random("twin"))
    time.sleep(TWIN_S / 2)
    states = [lab.hosts.virsh(host, "domstate", vm).stdout.strip() for host in HOSTS]
    ended = time.time()
    lab.hosts.virsh("a-1", "destroy", vm)
    lab.recorder.add("twin", vm=vm, sent=sent, began=began, ended=ended, done=time.time(), states=states)
    time.sleep(TWIN_S)


def cut_while(night, step):
    """Cuts the only link for a long time, once more bytes have crossed it."""
    link = night.cluster.relays["b-1"].link
    enough = link.carried + 5e6
    wait_until(lambda: link.carried > enough, SETTLE_LIMIT_S, 0.01)
    with night.damage.recorded(f"cut-{step}", []):
        night.cluster.cut_link(CUT_S)


def headlines(night):
    lab, _ = night.cluster, open_hall(night)
    with meanwhile(night.over, *night.viewers()):
        night.operator.evacuate()
        cut_while(night, "seeding")
        wait_until(lambda: any(len(vm.seen) > 1 and vm.running for vm in lab.witness.vms.values()),
                   SETTLE_LIMIT_S, 0.01)
        cut_while(night, "pre-copy")
        night.settle()
        run_a_twin(night, "running-file")
    night.end()


SCENARIOS = {each.name: each for each in (
    Scenario("kinds", kinds, cluster=RealLab, hall=hall_of(
        "running-rbd", "running-block", "paused-rbd", "off-rbd", "off-block", "saved-file", "restless-rbd",
        "restless-block", pair=("running-block", "off-block"))),
    Scenario("headlines", headlines, cluster=RealLab, hall=hall_of("running-file", "running-rbd", "off-file")))}
