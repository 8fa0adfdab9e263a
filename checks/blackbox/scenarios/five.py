"""Five replicas fail two at a time while snapshots come and go. Then one is replaced, and each tells what it holds."""
import json
import socket
import threading
import time
from pathlib import Path

from .. import clients
from ..faults import Faults
from ..night import FAULTS_S, SETTLE_LIMIT_S, Scenario, meanwhile, wait_until
from . import storm

HARMS = ["kill", "freeze", "wipe", "wipe", "rewind", "reboot", "reboot-rewind", "full-disk"]
NEWCOMER = "scheduler-new"
SNAPSHOT_ENTRIES = 40
# 4 MB a command. A refused command is logged like any other, and a snapshot is due every 64 MiB.
BALLAST = ["no-such-vm"] + [f"{n:0250}" for n in range(16_000)]


def lengthen_log(client):
    while not client.over.wait(0.25):
        request = {"id": next(client.ids), **clients.cancel(BALLAST[:1])[0]}
        client.send(request, [], wire=request | clients.cancel(BALLAST)[0], invalid=True)


def list_disks(cluster, after):
    """`after` says what has just been done to some replicas."""
    files = {name: [path.name for path in Path(cluster.processes[name]["data"]).rglob("*")] for name in cluster.members}
    cluster.recorder.add("disks", at=time.time(), after=after, files=files)


def harm_two(damage, random):
    """The first round always has a full disk, and the second a wiped one."""
    certain = ["wipe", "full-disk"]
    while not damage.over.wait(random.uniform(0.5, 2)) and damage.await_ready():
        leader, *others = damage.cluster.leader_first()
        names = [leader if random.random() < 0.7 else others[0], random.choice(others[1:])]
        harms = dict(zip(names, [certain.pop() if certain else random.choice(HARMS), random.choice(HARMS)]))
        if random.random() < 0.3:
            with damage.recorded("freeze", damage.cluster.members):
                damage.copy_disks()
        list_disks(damage.cluster, {})
        with meanwhile(threading.Event(), *(
                lambda name=name, for_s=random.uniform(0.2, 3): damage.hit(harms[name], name, for_s)
                for name in names)):
            pass
        if wait_until(damage.cluster.ready, SETTLE_LIMIT_S):
            list_disks(damage.cluster, harms)


def free_address(host):
    with socket.create_server((host, 0)) as probe:
        return f"{host}:{probe.getsockname()[1]}"


def prepare_newcomer(cluster, dead):
    """Steps 1 and 2 of the manual. The lab's processes read a cluster file of their own, with other Raft addresses."""
    host = cluster.apis[dead].rsplit(":", 1)[0]
    entry = {"id": NEWCOMER} | {port: free_address(host) for port in ("raft", "agent", "api")}
    shared = cluster.lab / "setup/cluster.json"
    for source, copy in ((cluster.file, "operators.json"), (shared, "servers.json")):
        listed = json.loads(source.read_text())
        listed["schedulers"] = [entry if each["id"] == dead else each for each in listed["schedulers"]]
        (cluster.out / copy).write_text(json.dumps(listed))
    cluster.must("certs", "--cluster", cluster.out / "operators.json")
    own = {"--id": NEWCOMER, "--data": cluster.lab / "data" / NEWCOMER, "--runtime": cluster.lab / "runtime" / NEWCOMER,
           "--cluster": cluster.out / "servers.json"}
    cluster.processes[NEWCOMER] = {
        "data": own["--data"], "log": cluster.lab / "logs" / f"{NEWCOMER}.log",
        "command": [word for word in cluster.processes[dead]["command"]
                    if word.split("=")[0] not in own and not word.startswith("--listen")]
        + [f"{option}={value}" for option, value in own.items()]}
    cluster.apis = cluster.apis | {NEWCOMER: entry["api"]}
    cluster.file = cluster.out / "operators.json"


def replace(night, random):
    """The leader freezes while the members change, and the replica that was given up for dead comes back."""
    cluster = night.cluster
    dead = random.choice(cluster.leader_first()[:2])
    prepare_newcomer(cluster, dead)
    with night.damage.recorded("kill", [dead]):
        cluster.kill(dead)
    cluster.start(NEWCOMER)
    wait_until(lambda: cluster.http(NEWCOMER, "/v1/replica")["status"] == 200, SETTLE_LIMIT_S)
    words = ["replicas", "--replace", dead, "--with", NEWCOMER]
    leader, delay_s = night.await_leader(), random.uniform(0.5, 2)
    with meanwhile(threading.Event(), lambda: (time.sleep(delay_s), night.damage.freeze([leader], 2))):
        if not wait_until(lambda: cluster.cli(words)["status"] == 0, SETTLE_LIMIT_S):
            raise TimeoutError(f"{dead} could not be replaced in {SETTLE_LIMIT_S} s")
    cluster.members = [NEWCOMER if name == dead else name for name in cluster.members]
    cluster.recorder.add("replaced", at=time.time(), dead=dead, members=cluster.members)
    cluster.cli(words, expect=0)
    cluster.start(dead)
    return dead


def hand_out_new_file(night, dead):
    """Step 4 of the manual."""
    cluster = night.cluster
    del cluster.processes[dead]
    (cluster.lab / "setup/cluster.json").write_text((cluster.out / "servers.json").read_text())
    night.damage.kill(list(cluster.hall.hosts), 0)


def compare_replicas(night):
    """Only a leader tells what it holds. With two others frozen, nothing commits without the newcomer."""
    cluster, heard = night.cluster, set()
    for _ in range(6):
        wait_until(cluster.ready, SETTLE_LIMIT_S)
        leader, *others = cluster.leader_first()
        frozen = [leader, max(others, key=lambda name: (name != NEWCOMER, name in heard))]
        with night.damage.frozen(frozen):
            asked = [name for name in cluster.members if name not in frozen][0]
            deadline = time.time() + SETTLE_LIMIT_S
            while (call := cluster.http(asked, "/v1/night", without=frozen))["status"] != 200:
                if time.time() > deadline:
                    raise TimeoutError(f"nobody led without {frozen}")
                time.sleep(0.1)
            heard.add(call["body"]["status"]["leader"])


def play(night, *more_clients):
    cluster = night.cluster
    night.damage.kill(cluster.members, 0, "kill-all")
    wait_until(cluster.ready, SETTLE_LIMIT_S)
    night.damage.copy_disks()
    night.begin()
    early = Faults(cluster, threading.Event())
    with meanwhile(night.over, *night.operators(), *night.viewers(), *more_clients):
        with meanwhile(early.over, lambda: harm_two(early, night.random("schedulers"))):
            time.sleep(FAULTS_S)
        dead = replace(night, night.random("replace"))
        time.sleep(10)
    hand_out_new_file(night, dead)
    night.settle()
    night.end()
    compare_replicas(night)


def with_large_commands(night):
    play(night, lambda: lengthen_log(night.client("ballast")))


def with_frequent_snapshots(night):
    for name in night.cluster.members:
        night.cluster.processes[name]["command"].append(f"--snapshot-entries={SNAPSHOT_ENTRIES}")
    night.operator.command(clients.revoke("viewer:ida"))
    with night.cluster.following_events():
        play(night)
    wait_until(night.cluster.ready, SETTLE_LIMIT_S)
    for name in night.cluster.members:
        night.cluster.http(name, "/v1/replica", who="viewer:ida", door="revoked")


SCENARIO = Scenario("five", with_large_commands, storm.cuts, replicas=5)
SNAPSHOTS = Scenario("snapshots", with_frequent_snapshots, storm.cuts, replicas=5)
