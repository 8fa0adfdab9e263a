"""What every scenario does: start a lab, run clients beside faults, settle, empty the hall, restart the schedulers."""
import csv
import json
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Callable, NamedTuple

from . import clients, faults
from .cluster import Cluster, Recorder
from .hall import Hall

FAULTS_S = 60
SETTLE_LIMIT_S = 120
TICK_S = 0.02


class Scenario(NamedTuple):
    """`lab_faults` draws the rows of lab/faults.csv from the seed, in the order of their times.

    `on_resume` is the shell script that agents run when a guest has resumed.
    """
    name: str
    play: Callable
    lab_faults: Callable = lambda seed: []
    hall: Hall = Hall()
    replicas: int = 3
    round_trip_ms: int = 0
    on_resume: str = ""
    spans_machines: bool = False
    cluster: type = Cluster


def watch_machine(recorder, over):
    """Records how late a sleeping thread wakes, which tells a starved machine from a slow product."""
    while not over.is_set():
        began, late_s = time.time(), 0
        while time.time() < began + 1:
            before = time.time()
            time.sleep(TICK_S)
            late_s = max(late_s, time.time() - before - TICK_S)
        recorder.add("machine", began=began, ended=time.time(), late_s=late_s, load=os.getloadavg()[0])


def wait_until(condition, limit_s, every_s=0.5):
    deadline = time.time() + limit_s
    while not (met := condition()) and time.time() < deadline:
        time.sleep(every_s)
    return met


@contextmanager
def meanwhile(over, *tasks):
    """Runs the tasks beside the block, then sets `over` and waits for them."""
    with ThreadPoolExecutor(len(tasks)) as pool:
        running = [pool.submit(task) for task in tasks]
        try:
            yield
        finally:
            over.set()
    for task in running:
        task.result()


class Night:
    def __init__(self, cluster, seed):
        self.cluster, self.seed, self.over = cluster, seed, threading.Event()
        self.operator = clients.Client(cluster, "operator", random.Random(seed), self.over, use_cli=True)
        self.caller = clients.Client(cluster, "caller", random.Random(seed), self.over)
        self.damage = faults.Faults(cluster, self.over)

    def random(self, name):
        return random.Random(f"{self.seed}/{name}")

    def client(self, name, use_cli=False):
        return clients.Client(self.cluster, name, self.random(name), self.over, use_cli)

    def operators(self):
        return [self.client("api-a").ask_for_moves, self.client("api-b").ask_for_moves,
                self.client("cli-a", True).ask_for_moves, self.client("steer", self.seed % 2 == 0).steer,
                self.client("budget", self.seed % 2 == 1).set_budgets]

    def viewers(self):
        return [lambda name=name, task=task: task(self.client(name), name)
                for name in self.cluster.apis for task in (clients.Client.watch, clients.Client.chase)]

    def files(self, name, believed):
        """Writes what an operator believes of the hall, as a site."""
        believed.write(self.cluster.out / name)
        return self.cluster.out / name, believed

    def adopt(self, name, believed):
        """Writes files that every later `evacuate` will give."""
        self.cluster.site, self.cluster.hall = self.files(name, believed)
        return self.cluster.site, believed

    def change_hall(self, *words):
        self.cluster.must("lab", "hall", words[0], self.cluster.lab, *words[1:])

    def power_on(self, host):
        self.change_hall("power-on", host)
        listed = json.loads(self.cluster.file.read_text())["processes"]
        self.cluster.processes[host] = next(each for each in listed if each["name"] == host)

    def status(self):
        return self.caller.read("/v1/status")

    def await_leader(self):
        if not (leader := wait_until(self.cluster.leader, SETTLE_LIMIT_S)):
            raise TimeoutError(f"nobody led for {SETTLE_LIMIT_S} s")
        return leader

    def idle(self):
        status = self.status()
        return not (status["stopped"] or any(status["vms"][state] for state in ("moving", "waiting", "blocked")))

    def look(self, stage):
        cluster = self.cluster
        for path in ("/v1/vms", "/v1/status", "/v1/actions"):
            self.caller.read(path, stage=stage)
        cluster.recorder.add("stage", stage=stage, at=time.time(), states=cluster.states(),
                             dead=[name for name in cluster.processes if not cluster.running(name)])

    def report(self, stage, *options):
        folder = self.cluster.out / f"report-{stage}"
        if self.cluster.cli(["report", "--out", folder, *options], expect=0)["status"] == 0:
            with (folder / "report.csv").open(encoding="utf-8-sig") as file:
                self.cluster.recorder.add("report", stage=stage, rows=list(csv.DictReader(file)))

    def begin(self):
        """Starts the evacuation, and takes the majority away while bytes flow."""
        self.operator.evacuate()
        wait_until(lambda: any(link["migration_bytes_per_s"] for link in self.status()["links"]), 10)
        self.damage.freeze(self.cluster.members[1:], 3.5)

    def settle(self):
        wait_until(lambda: self.idle() and self.cluster.ready(), SETTLE_LIMIT_S)
        self.look("settled")

    def end(self, restart=None):
        """`restart` returns once every scheduler has died. By default it kills and starts them here."""
        cluster, caller = self.cluster, self.caller
        request = caller.command(clients.pause(False))["request"]
        caller.send({"id": request["id"], "cordon": {"host": "a-1", "cordoned": True}}, [], reused=True)
        self.operator.evacuate()
        racks = len(cluster.hall.racks_to_empty())
        wait_until(lambda: self.idle() and len(self.status()["racks"]["safe"]) == racks, SETTLE_LIMIT_S)
        self.look("emptied")
        if self.idle():
            lost = self.status()["vms"]["lost"]
            cluster.cli(["status", "--watch"], expect=1 if 0 < lost <= len(cluster.ended_guests()) else 0)
        self.report("emptied")
        (restart or (lambda: self.damage.kill(cluster.members, 0, "kill-all")))()
        wait_until(cluster.ready, SETTLE_LIMIT_S)
        caller.send(request, [])
        self.look("restarted")
        self.report("restarted")
        cluster.record_events()


def run(waves, out, scenario, seed):
    """Leaves the site, the lab's folder and record.jsonl in `out`."""
    if not scenario.spans_machines:
        scenario.hall.write(out / "site", scenario.lab_faults(seed))
    recorder = Recorder(out / "record.jsonl")
    recorder.add("scenario", name=scenario.name, seed=seed)
    cluster, over = scenario.cluster(waves, out, recorder, scenario.hall), threading.Event()
    threading.Thread(target=watch_machine, args=(recorder, over), daemon=True).start()
    if scenario.on_resume:
        cluster.run_on_resume(scenario.on_resume)
    try:
        if scenario.spans_machines:
            cluster.attach()
        else:
            cluster.up(scenario.replicas, scenario.round_trip_ms)
        scenario.play(Night(cluster, seed))
    except (TimeoutError, ProcessLookupError) as error:
        recorder.add("gave-up", why=repr(error))
        # Or the commands since the last read would be missing from the history, and obeying them look like a breach.
        wait_until(lambda: any(cluster.http(name, "/v1/actions")["status"] == 200 for name in cluster.apis),
                   SETTLE_LIMIT_S)
    finally:
        over.set()
        cluster.down()
