"""Drives bare schedulers or a small lab through ./waves, as an operator would. Run from a checkout's root."""

import atexit
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

WAVES = str(Path("waves").resolve())
CONTROL = os.environ.get("CONTROL") == "1"
CASE = os.environ.get("CASE", "")
WORK = Path(tempfile.mkdtemp())
BEGAN = time.time()
YAML = """links:
  - {name: north, between: [hall-a, hall-b], gbps: 10}
migration_share: 0.7
rack_uplink_gbps: 100
stream_gbps: 10
max_downtime_ms: 1000
max_throttle_pct: 99
max_split_s: 600
vcpus_per_core: 4
evacuate: {from: hall-a, to: hall-b, within: 30m}
"""
HOSTS = """host,hall,rack,memory_gib,cores,migration_gbps
a-1,hall-a,rack-1,48,16,25
a-2,hall-a,rack-2,48,16,25
b-1,hall-b,rack-8,48,16,25
b-2,hall-b,rack-9,48,16,25
"""
_children, _labs = [], []


def _tidy():
    for child in _children:
        child.kill()
        child.wait()
    for folder in _labs:
        subprocess.run([WAVES, "lab", "down", str(folder)], capture_output=True)
    if os.environ.get("KEEP"):
        print("kept", WORK)
    else:
        shutil.rmtree(WORK, ignore_errors=True)


def _broken(kind, error, trace):
    sys.__excepthook__(kind, error, trace)
    _tidy()
    sys.stdout.flush()
    os._exit(2)


atexit.register(_tidy)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
sys.excepthook = _broken


def say(*words):
    print("[%5.1f]" % (time.time() - BEGAN), *words, flush=True)


def give_up(why):
    say("SET-UP FAILED:", why)
    sys.exit(2)


def verdict(bug, words):
    say(("BUG: " if bug else "OK: ") + words)
    sys.exit(1 if bug else 0)


def until(seconds, test, gap=0.5):
    end = time.time() + seconds
    while True:
        value = test()
        if value or time.time() > end:
            return value
        time.sleep(gap)


def run(*words, show=0, must=False, cluster=None, env=None, before=()):
    """Runs waves in the work folder, and prints the first `show` lines of what it says."""
    around = {key: value for key, value in os.environ.items() if key != "WAVES_CLUSTER"}
    around.update(env or {})
    if cluster:
        around["WAVES_CLUSTER"] = str(cluster)
    words = [str(word) for word in words]
    done = subprocess.run([*before, WAVES, *words], capture_output=True, text=True, timeout=200, cwd=WORK, env=around)
    done.text = (done.stdout + done.stderr).strip()
    if show:
        say("$ waves", " ".join(words).replace("%s/" % WORK, ""), "-> exit", done.returncode)
        for line in done.text.splitlines()[:show]:
            print("           ", line[:300], flush=True)
    if must and done.returncode:
        give_up("waves %s: exit %d: %s" % (" ".join(words), done.returncode, done.text))
    return done


def spawn(command, log, env=None):
    with open(log, "a") as out:
        child = subprocess.Popen(
            [str(word) for word in command],
            stdout=out,
            stderr=out,
            stdin=subprocess.DEVNULL,
            env={**os.environ, **(env or {})},
        )
    _children.append(child)
    return child


def alive(pid):
    try:
        return bool(Path("/proc/%d/cmdline" % pid).read_bytes())
    except OSError:
        return False


def site(name, vms, hosts=HOSTS, yaml=YAML, **lab):
    """Writes a site. Further keywords are the tables of its lab folder."""
    folder = WORK / name
    (folder / "lab" if lab else folder).mkdir(parents=True, exist_ok=True)
    tables = {"site.yaml": yaml, "hosts.csv": hosts, "vms.csv": vms}
    tables.update({"lab/%s.csv" % key: text for key, text in lab.items()})
    for path, text in tables.items():
        (folder / path).write_text(text)
    return folder


def moves(plan):
    return {move["vm"]: move for wave in plan["waves"] for move in wave["moves"]}


class Cluster:
    env = None

    def w(self, *words, **options):
        return run(*words, cluster=self.file, env=self.env, **options)

    def json(self, *words):
        return json.loads(self.w(*words, "--json").stdout)

    def states(self):
        return {each["id"]: (each["replica"] or {}).get("state") for each in self.json("replicas")}

    def leader(self):
        return until(40, lambda: next((name for name, state in self.states().items() if state == "LEADER"), None))

    def settle(self, seconds=60):
        def ready():
            states = list(self.states().values())
            return "LEADER" in states and set(states) <= {"LEADER", "FOLLOWER"}

        return until(seconds, ready)

    def finish(self, seconds=90):
        def over():
            counts = self.json("status")["vms"]
            return counts["moved"] == counts["due"]

        if not until(seconds, over):
            give_up("the moves did not end: " + self.w("status").text)
        time.sleep(1)

    def kill(self, name, how=signal.SIGKILL):
        pid = self.pids[name]
        if alive(pid):
            os.kill(pid, how)
        until(30, lambda: not alive(pid), 0.05)
        time.sleep(0.2)


class Bare(Cluster):
    """Real schedulers with no agents, set up as in docs/deployment.md."""

    def __init__(self):
        self.net = "127.%d.%d" % (random.randint(100, 250), random.randint(1, 250))
        self.file = WORK / "cluster.json"
        self.pids, self.children = {}, {}

    def write(self, hosts):
        """Takes each scheduler's host by its id."""
        self.file.write_text(
            json.dumps(
                {
                    "credentials": "credentials",
                    "schedulers": [
                        {"id": name, "raft": host + ":17400", "agent": host + ":17401", "api": host + ":17402"}
                        for name, host in hosts.items()
                    ],
                }
            )
        )
        run("certs", "--cluster", self.file, must=True)

    def start(self, name, before=(), env=None):
        command = [
            *before,
            WAVES,
            "scheduler",
            "--id",
            name,
            "--cluster",
            self.file,
            "--data",
            WORK / "data" / name,
            "--runtime",
            WORK / "runtime" / name,
        ]
        self.children[name] = spawn(command, WORK / (name + ".log"), env or self.env)
        self.pids[name] = self.children[name].pid

    def wipe(self, name):
        for folder in ("data", "runtime"):
            shutil.rmtree(WORK / folder / name)


class Lab(Cluster):
    """`waves lab up`, whose schedulers and agents can be restarted."""

    def __init__(self, folder, *options):
        self.folder = WORK / "lab"
        _labs.append(self.folder)
        run("lab", "up", folder, "--out", self.folder, *options, must=True)
        self.file = self.folder / "cluster.json"
        self.site = self.folder / "site"
        self.processes = {each["name"]: each for each in json.loads(self.file.read_text())["processes"]}
        self.pids = {name: each["pid"] for name, each in self.processes.items()}

    def named(self, role):
        return [name for name, each in self.processes.items() if each["role"] == role]

    def start(self, name):
        self.pids[name] = spawn(self.processes[name]["command"], self.processes[name]["log"]).pid

    def survey(self, folder, show=0):
        done = self.w("survey", folder, "--for", "1s", show=show)
        if done.returncode == 2:
            give_up("survey: " + done.text)
        return done

    def running(self):
        """By VM, the host on which the hypervisors' own records have it running."""
        events = [
            json.loads(line)
            for path in (self.folder / "evidence").glob("hypervisor-*")
            for line in path.read_text().splitlines(keepends=True)
            if line.endswith("\n")
        ]
        hosts = {}
        for event in sorted(events, key=lambda each: each["atS"]):
            if event["event"] == "Running":
                hosts[event["vm"]] = event["host"]
            elif event["event"] in ("Stopped", "Destroyed", "Crashed", "Deleted"):
                if hosts.get(event.get("vm")) == event.get("host"):
                    hosts.pop(event.get("vm"), None)
        return dict(sorted(hosts.items()))
