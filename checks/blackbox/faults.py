"""Faults drawn from a seed. Schedulers, agents and the network suffer theirs independently."""
import resource
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager, suppress

from . import hall

FULL_DISK_S = 10


def cuts(random, for_s):
    """Rows of lab/faults.csv. Only the lab stands between its processes, so it applies these."""
    rows, at_s = [], random.uniform(5, 12)
    while at_s < for_s - 5:
        target = random.choice(["leader", "leader", "follower", "halls", f"agent:{random.choice(hall.HOSTS)}"])
        action = "cut-halls" if target == "halls" else random.choice(["cut", "cut", "cut-in", "cut-out"])
        rows.append(hall.LabFault(round(at_s, 1), action, target, round(random.uniform(1, 5), 1)))
        at_s += random.uniform(12, 22)
    return rows


class Faults:
    def __init__(self, cluster, over):
        self.cluster, self.over = cluster, over

    @contextmanager
    def recorded(self, action, names):
        began = time.time()
        yield
        self.cluster.recorder.add("fault", action=action, names=names, began=began, ended=time.time())

    @contextmanager
    def frozen(self, names):
        for name in names:
            self.cluster.signal(name, signal.SIGSTOP)
        with self.recorded("freeze", names):
            yield
        for name in names:
            self.cluster.signal(name, signal.SIGCONT)

    def freeze(self, names, for_s):
        with self.frozen(names):
            time.sleep(for_s)

    def kill(self, names, for_s, action="kill"):
        for name in names:
            self.cluster.signal(name, signal.SIGSTOP)
        with self.recorded(action, names):
            for name in names:
                self.cluster.kill(name)
                if name in self.cluster.apis:
                    self.damage_disk(name, action)
            time.sleep(for_s)
            for name in names:
                self.cluster.start(name)

    def fill_disk(self, name, for_s):
        """Only for a process that the checker started, so that its exit status can be seen."""
        child = self.cluster.children[name]
        with self.recorded("full-disk", [name]):
            resource.prlimit(child.pid, resource.RLIMIT_FSIZE, (0, 0))
            with suppress(subprocess.TimeoutExpired):
                child.wait(FULL_DISK_S)
            self.cluster.recorder.add("full-disk", name=name, at=time.time(), status=child.poll())
            child.kill()
            child.wait()
            time.sleep(for_s)
            self.cluster.start(name)

    def fail_over(self, random):
        """Takes the leader away in one of several ways, once all the replicas are ready."""
        action, for_s = random.choice(["kill", "freeze", "wipe"]), random.uniform(1, 2)
        if self.await_ready():
            self.hit(action, self.cluster.leader_first()[0], for_s)

    def hit(self, action, name, for_s):
        if action == "freeze":
            self.freeze([name], for_s)
        elif action == "full-disk":
            self.fill_disk(name, for_s)
        else:
            self.kill([name], for_s, action)

    def await_ready(self):
        """The promises assume that only a minority has lost its disk at a time. False if the faults are over."""
        while not self.cluster.ready():
            if self.over.wait(0.3):
                return False
        return True

    def damage_disk(self, name, action):
        data = self.cluster.processes[name]["data"]
        if action in ("wipe", "rewind", "reboot-rewind"):
            shutil.rmtree(data)
        if action in ("rewind", "reboot-rewind"):
            shutil.copytree(self.cluster.out / "old-disks" / name, data)
        if action in ("reboot", "reboot-rewind"):
            shutil.rmtree(self.cluster.lab / "runtime" / name)

    def copy_disks(self):
        for name in self.cluster.members:
            shutil.rmtree(self.cluster.out / "old-disks" / name, ignore_errors=True)
            self.cluster.signal(name, signal.SIGSTOP)
            shutil.copytree(self.cluster.processes[name]["data"], self.cluster.out / "old-disks" / name)
            self.cluster.signal(name, signal.SIGCONT)

    def await_switchover(self, limit_s):
        """Returns the two hosts of the next guest to stop, as soon as it does, or None."""
        deadline, receiver = time.time() + limit_s, {}
        for event, new in self.cluster.follow_guests(lambda: time.time() > deadline or self.over.is_set()):
            if event["event"] == "Receiving":
                receiver[event["vm"]] = event["host"]
            if event["event"] == "Stopped" and new:
                return event["host"], receiver.get(event["vm"])
        return None

    def on_schedulers(self, random):
        actions = ["kill", "freeze", "freeze-majority", "wipe", "rewind", "reboot", "reboot-rewind", "kill-all"]
        while not self.over.wait(random.uniform(2, 5)):
            action, aimed = random.choice(actions), random.random() < 0.5
            for_s, at_leader = random.uniform(0.2, 4), random.random() < 0.7
            if not self.await_ready():
                return
            states = self.cluster.states()
            names = sorted(states, key=lambda name: (states[name] == "LEADER") != at_leader)
            if aimed:
                self.await_switchover(2)
                time.sleep(for_s / 200)
            if action == "freeze":
                self.freeze(names[:1], for_s)
            elif action == "freeze-majority":
                self.freeze(names[:-1], 3 + for_s / 2)
            else:
                self.kill(names if action == "kill-all" else names[:1], for_s, action)

    def on_agents(self, random):
        here = [host for host in hall.HALL_OF if host in self.cluster.processes]
        while not self.over.wait(random.uniform(2, 6)):
            host, side = random.choice(here), random.randrange(2)
            hit, for_s = random.choice([self.kill, self.freeze]), random.uniform(0.2, 3)
            hosts = self.await_switchover(5)
            time.sleep(random.uniform(0, 0.02))
            hit([hosts[side] if hosts and hosts[side] in here else host], for_s)
