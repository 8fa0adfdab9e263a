"""A lab seen from outside: its command line, its API and its processes. Every call is recorded."""
import http.client
import json
import os
import signal
import ssl
import subprocess
import threading
import time
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from .history import lines

CALL_LIMIT_S = 3
START_S = 4
FOLLOWS_WITHIN_S = 20


def parsed(text):
    try:
        return json.loads(text)
    except ValueError:
        return text


class Recorder:
    def __init__(self, path):
        self.file = path.open("w", buffering=1)
        self.lock = threading.Lock()

    def add(self, kind, **fields):
        with self.lock:
            self.file.write(json.dumps({"kind": kind, **fields}) + "\n")
        return fields


class Cluster:
    call_limit_s = CALL_LIMIT_S

    def __init__(self, waves, out, recorder, hall):
        self.waves, self.out, self.recorder, self.hall = waves, out, recorder, hall
        self.lab, self.site = out / "lab", out / "site"
        self.file = self.lab / "cluster.json"
        self.children, self.environment = {}, dict(os.environ)

    def run(self, *words, limit_s=300):
        return subprocess.run([self.waves, *map(str, words)], capture_output=True, text=True, timeout=limit_s,
                              env=self.environment)

    def must(self, *words):
        done = self.run(*words)
        if done.returncode:
            raise RuntimeError(f"waves {' '.join(map(str, words))}: {done.stderr}")

    def run_on_resume(self, script):
        """Gives every agent this shell script as its resume program."""
        program = self.out / "on-resume"
        program.write_text(script)
        program.chmod(0o755)
        self.environment["WAVES_ON_RESUME"] = str(program)

    def up(self, replicas, round_trip_ms):
        self.must("lab", "up", self.site, "--out", self.lab, "--faults", "--schedulers", replicas,
                  "--round-trip-ms", round_trip_ms)
        self.attach()
        self.make_strangers()

    def attach(self):
        listed = json.loads(self.file.read_text())
        self.apis = {each["id"]: each["api"] for each in listed["schedulers"]}
        self.members = list(self.apis)
        self.processes = {each["name"]: each for each in listed["processes"]}
        self.must("certs", "--cluster", self.file, "operator:ana", "viewer:eve", "viewer:ida")
        self.credentials = Path(listed["credentials"])
        self.contexts = {who: self.context(self.credentials / f"{who.replace(':', '/')}.pem")
                         for who in ("operator:lab", "operator:ana", "viewer:eve", "viewer:ida")}

    def make_strangers(self):
        """The callers that the API must turn away."""
        stranger, schedulers = self.out / "stranger.json", json.loads(self.file.read_text())["schedulers"]
        stranger.write_text(json.dumps({"credentials": "stranger", "schedulers": schedulers}))
        self.must("certs", "--cluster", stranger, "operator:ana")
        self.contexts["agent:a-1"] = self.context(self.credentials / "agent/a-1.pem")
        self.contexts["nobody"] = self.context(None)
        self.contexts["stranger"] = self.context(self.out / "stranger/operator/ana.pem")
        self.contexts["tls-1.2"] = self.context(self.credentials / "operator/ana.pem")
        self.contexts["tls-1.2"].maximum_version = ssl.TLSVersion.TLSv1_2

    def down(self):
        for child in self.children.values():
            child.kill()
            child.wait()
        self.run("lab", "down", self.lab)

    def context(self, certificate):
        context = ssl.create_default_context(cafile=self.credentials / "ca.pem")
        if certificate:
            context.load_cert_chain(certificate)
        return context

    def http(self, replica, path, request=None, who="operator:lab", token=None, wire=None, **notes):
        """One request to one scheduler. The status is None if nothing came back.

        `wire` is sent in place of a request that would be too long to record whole.
        """
        headers = {"Content-Type": "application/json", **({"Authorization": f"Bearer {token}"} if token else {})}
        connection = http.client.HTTPSConnection(self.apis[replica], timeout=self.call_limit_s,
                                                 context=self.contexts[who])
        sent, leader = time.time(), None
        try:
            text = json.dumps(wire or request) if request else None
            connection.request("POST" if request else "GET", path, text, headers)
            answer = connection.getresponse()
            status, body = answer.status, parsed(answer.read().decode())
            leader = next((name for name, api in self.apis.items() if api in answer.getheader("Location", "")), None)
        except (OSError, http.client.HTTPException) as error:
            status, body = None, repr(error)
        finally:
            connection.close()
        return self.recorder.add("http", sent=sent, done=time.time(), replica=replica, path=path, request=request,
                                 who=who, status=status, body=body, leader=leader, **notes)

    def hang_up(self, replica):
        """Sends half of a command, and closes the connection."""
        connection = http.client.HTTPSConnection(self.apis[replica], timeout=CALL_LIMIT_S,
                                                 context=self.contexts["operator:lab"])
        with suppress(OSError), closing(connection):
            connection.request("POST", "/v1/commands", '{"id": ',
                               {"Content-Type": "application/json", "Content-Length": "100"})
            self.recorder.add("hang-up", replica=replica, at=time.time())

    def cli(self, words, request=None, who="operator:ana", **notes):
        """One command line. `request` is the API command that the manual says it stands for."""
        sent = time.time()
        done = self.run(*words, "--cluster", self.file, "--as", who, "--json")
        return self.recorder.add("cli", sent=sent, done=time.time(), words=list(map(str, words)), request=request,
                                 who=who, status=done.returncode, body=parsed(done.stdout), error=done.stderr, **notes)

    def events_command(self, *options):
        return ["events", "--cluster", str(self.file), "--as", "viewer:eve", *options]

    def read_events(self, *options):
        return [json.loads(line) for line in self.run(*self.events_command(*options)).stdout.splitlines()]

    def record_events(self):
        """Reads them all, and then again from the middle."""
        whole = self.read_events()
        self.recorder.add("event-log", lines=whole, rest=self.read_events("--after", len(whole) // 2))

    @contextmanager
    def following_events(self):
        """Runs `waves events --follow` beside the block, and records what it printed beside a later reading."""
        path, command = self.out / "events.jsonl", [self.waves, *self.events_command("--follow")]
        with path.open("w") as out, subprocess.Popen(command, stdout=out) as reader:
            try:
                yield
                again = self.read_events()
                deadline = time.time() + FOLLOWS_WITHIN_S
                while len(lines(path)) < len(again) and time.time() < deadline:
                    time.sleep(0.2)
                self.recorder.add("events", lines=lines(path)[:len(again)], again=again, alive=reader.poll() is None)
            finally:
                reader.kill()

    def guests_file(self):
        return next((self.lab / "evidence").glob("hypervisor-*"))

    def ended_guests(self):
        """The guests of which the hypervisors saw a copy crash or be deleted. No other can have been lost."""
        return {event["vm"] for path in (self.lab / "evidence").glob("hypervisor-*") for event in lines(path)
                if event["event"] in ("Crashed", "Deleted")}

    def follow_guests(self, done):
        """Yields the hypervisor's events as it writes them, and for each whether it came after this call."""
        with self.guests_file().open() as file:
            line, new = "", False
            while not done():
                line += file.readline()
                if line.endswith("\n"):
                    yield json.loads(line), new
                    line = ""
                else:
                    new = True
                    time.sleep(0.002)

    def states(self):
        answers = {name: self.http(name, "/v1/replica") for name in self.members}
        return {name: call["body"]["state"] if call["status"] == 200 else None for name, call in answers.items()}

    def ready(self):
        return sorted(map(str, self.states().values())) == ["FOLLOWER"] * (len(self.members) - 1) + ["LEADER"]

    def leader_first(self):
        states = self.states()
        return sorted(states, key=lambda name: states[name] != "LEADER")

    def leader(self):
        """One that has just said that it leads, or None."""
        return next((name for name, state in self.states().items() if state == "LEADER"), None)

    def running_on(self):
        """Where each guest last began to run."""
        found = {}
        for event in lines(self.guests_file()):
            if event["event"] == "Running":
                found[event["vm"]] = event["host"]
        return found

    def signal(self, name, number):
        os.kill(self.processes[name]["pid"], number)

    def running(self, name):
        try:
            return "State:\tZ" not in Path(f"/proc/{self.processes[name]['pid']}/status").read_text()
        except OSError:
            return False

    def kill(self, name):
        self.signal(name, signal.SIGKILL)
        if name in self.children:
            self.children.pop(name).wait()
        # The first thread is a zombie before the last has let go of its files.
        tasks = Path(f"/proc/{self.processes[name]['pid']}/task")
        with suppress(FileNotFoundError, ProcessLookupError):
            while self.running(name) or len(list(tasks.iterdir())) > 1:
                time.sleep(0.01)

    def start(self, name):
        process = self.processes[name]
        with open(process["log"], "a") as log:
            # In a session of its own, as the lab's processes are, and not sharing the clients' turns on the CPU.
            self.children[name] = subprocess.Popen(process["command"], stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                                   start_new_session=True, env=self.environment)
        process["pid"] = self.children[name].pid
        threading.Timer(START_S, self.record_start, (name, process["pid"], time.time())).start()

    def record_start(self, name, pid, began):
        """How long a new process has run, and how long it has waited for a core, by the kernel's count."""
        with suppress(OSError):
            threads = [path.read_text().split() for path in Path(f"/proc/{pid}/task").glob("*/schedstat")]
            ran_s, waited_s = (sum(int(thread[column]) for thread in threads) / 1e9 for column in (0, 1))
            self.recorder.add("start", name=name, began=began, ran_s=ran_s, waited_s=waited_s)
