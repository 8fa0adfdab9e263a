"""Three real schedulers on loopback, large sites, and a client for the API. Run from the root of a checkout."""
import atexit
import csv
import glob
import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time

WAVES = os.path.abspath("./waves")
CONTROL = os.environ.get("CONTROL") == "1"
T0 = time.time()


def say(*words):
    print("%6.1f s " % (time.time() - T0), *words, flush=True)


def verdict(code, words):
    say({0: "OK:", 1: "BUG:", 2: "SET-UP FAILED:"}[code], words)
    atexit._run_exitfuncs()
    os._exit(code)


def _unexpected(kind, error, trace):
    sys.__excepthook__(kind, error, trace)
    verdict(2, repr(error))


sys.excepthook = _unexpected
signal.signal(signal.SIGTERM, lambda *_: verdict(2, "ended from outside"))


def until(test, seconds, step=0.1):
    end = time.time() + seconds
    while True:
        got = test()
        if got or time.time() > end:
            return got
        time.sleep(step)


def need(test, seconds, what):
    return until(test, seconds) or verdict(2, "timed out waiting for " + what)


def spawn(work, *words):
    thread = threading.Thread(target=work, args=words, daemon=True)
    thread.start()
    return thread


def read_table(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def write_table(path, rows):
    columns = list(dict.fromkeys(key for row in rows for key in row))
    with open(path, "w", newline="") as file:
        writer = csv.DictWriter(file, columns)
        writer.writeheader()
        writer.writerows(rows)


class Api:
    """What a cluster of schedulers alone and a lab have in common. `apis` lists (host, port) by number."""

    def context(self, who):
        tls = ssl.create_default_context(cafile=self.credentials + "/ca.pem")
        tls.check_hostname = False
        tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        tls.load_cert_chain("%s/%s.pem" % (self.credentials, who))
        return tls

    def waves(self, *words, check=False, timeout=200):
        done = subprocess.run([WAVES, *map(str, words)], capture_output=True, text=True, timeout=timeout)
        if check and done.returncode:
            verdict(2, "waves %s: %s%s" % (words[0], done.stdout[-600:], done.stderr[-600:]))
        return done

    def cli(self, *words, **more):
        return self.waves(*words, "--cluster", self.file, **more)

    def line(self, i, timeout=30, tls=None):
        return http.client.HTTPSConnection(*self.apis[i], context=tls or self.tls, timeout=timeout)

    def call(self, i, path, body=None, timeout=30, tls=None, raw=False):
        """The status and the parsed body, or (0, the error)."""
        line = self.line(i, timeout, tls)
        try:
            line.request(
                "GET" if body is None else "POST",
                path,
                None if body is None else json.dumps(body).encode(),
                {"Content-Type": "application/json"},
            )
            answer = line.getresponse()
            text = answer.read()
            return answer.status, text if raw else json.loads(text) if text[:1] in (b"{", b"[") else text.decode()
        except (OSError, http.client.HTTPException, ValueError) as error:
            return 0, repr(error)
        finally:
            line.close()

    def replica(self, i):
        status, body = self.call(i, "/v1/replica", timeout=1.5)
        return body if status == 200 else {}

    def leader(self, seconds=60):
        return need(
            lambda: [i for i in range(len(self.apis)) if self.replica(i).get("state") == "LEADER"], seconds, "a leader"
        )[0]

    def ask(self, path, body=None, seconds=90, timeout=40, raw=False):
        """Repeats a request at every scheduler until an answer is final. Returns (0, the last error) if none is."""
        end, status, answer = time.time() + seconds, 0, None
        while time.time() < end:
            for i in sorted(range(len(self.apis)), key=lambda i: i != self.last):
                status, answer = self.call(i, path, body, timeout, raw=raw)
                if status not in (0, 307, 429, 503):
                    self.last = i if body else self.last
                    return status, answer
            time.sleep(0.2)
        return 0, (status, answer)

    def command(self, body, **more):
        self.sent += 1
        return self.ask("/v1/commands", {"id": "c-%d-%d" % (threading.get_ident(), self.sent), **body}, **more)

    def generate(self, name, *options):
        self.waves("generate", "--out", self.dir + "/" + name, *options, check=True)
        return self.dir + "/" + name


class Cluster(Api):
    def __init__(self, heap=None, options=(), count=3):
        self.dir = tempfile.mkdtemp(prefix="waves-limits-")
        self.ids, self.options, self.procs, self.last, self.sent = list(range(count)), list(options), {}, 0, 0
        self.env = {**os.environ, **({"WAVES_JAVA_OPTS": "-Xmx" + heap} if heap else {})}
        self.apis = [("127.0.0.1", 7402 + 10 * i) for i in self.ids]
        self.file, self.credentials = self.dir + "/cluster.json", self.dir + "/credentials"
        atexit.register(self.close)
        with open(self.file, "w") as out:
            json.dump(
                {
                    "credentials": "credentials",
                    "schedulers": [
                        {
                            "id": "s%d" % i,
                            **{
                                kind: "127.0.0.1:%d" % (7400 + 10 * i + n)
                                for n, kind in enumerate(("raft", "agent", "api"))
                            },
                        }
                        for i in self.ids
                    ],
                },
                out,
            )
        self.waves("certs", "--cluster", self.file, check=True)
        self.tls = self.context("operator/admin")

    def disk(self, i):
        return "%s/data-%d" % (self.dir, i)

    def log(self, i):
        return "%s/s%d.log" % (self.dir, i)

    def files(self, i, pattern):
        return sorted(glob.glob("%s/s%d/*/%s" % (self.disk(i), i, pattern)))

    def start(self, i):
        with open(self.log(i), "ab") as log:
            self.procs[i] = subprocess.Popen(
                [
                    WAVES,
                    "scheduler",
                    "--id",
                    "s%d" % i,
                    "--cluster",
                    self.file,
                    "--data",
                    self.disk(i),
                    "--runtime",
                    "%s/run-%d" % (self.dir, i),
                    *self.options,
                ],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=self.env,
            )

    def up(self):
        for i in self.ids:
            self.start(i)
        return self.settled()

    def settled(self, seconds=90):
        need(
            lambda: sorted(str(self.replica(i).get("state")) for i in self.ids)
            == ["FOLLOWER"] * (len(self.ids) - 1) + ["LEADER"],
            seconds,
            "one leader, with the rest following",
        )
        return self.leader()

    def exits(self):
        """By number, the exit status of each scheduler that has ended."""
        return {i: process.poll() for i, process in self.procs.items() if process.poll() is not None}

    def kill(self, i, how=signal.SIGKILL):
        if self.procs[i].poll() is None:
            self.procs[i].send_signal(how)
            if how == signal.SIGKILL:
                self.procs[i].wait(30)

    def wipe(self, i):
        shutil.rmtree(self.disk(i), ignore_errors=True)

    def grep(self, i, *words):
        with open(self.log(i), errors="replace") as log:
            return [line.rstrip() for line in log if any(word in line for word in words)]

    def close(self):
        for process in self.procs.values():
            process.kill()
            process.wait()
        if os.environ.get("KEEP") == "1":
            print("kept", self.dir, flush=True)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)


def write_site(folder, hosts, vms, flows=(), halls=("hall-a", "hall-b"), gbps=40, downtime_ms=300):
    """`hosts` and `vms` are rows of the two tables, and `flows` has (from, to, mbps)."""
    os.makedirs(folder, exist_ok=True)
    with open(folder + "/site.yaml", "w") as out:
        out.write(
            "links:\n  - {name: north, between: [hall-a, hall-b], gbps: %s}\n" % gbps
            + (
                "  - {name: east, between: [hall-b, hall-c], gbps: 40}\n"
                if any(one["hall"] == "hall-c" for one in hosts)
                else ""
            )
            + (
                "  - {name: west, between: [hall-c, hall-d], gbps: 40}\n"
                if any(one["hall"] == "hall-d" for one in hosts)
                else ""
            )
            + "migration_share: 0.7\nrack_uplink_gbps: 100\nstream_gbps: 10\nmax_downtime_ms: %d\n" % downtime_ms
            + "max_throttle_pct: 99\nmax_split_s: 600\nvcpus_per_core: 4\n"
            + "evacuate: {from: %s, to: %s, within: 100h}\n" % halls
        )
    write_table(folder + "/hosts.csv", hosts)
    write_table(folder + "/vms.csv", vms)
    if flows:
        write_table(folder + "/traffic.csv", [dict(zip(("from", "to", "mbps"), flow)) for flow in flows])
    return folder


def host_row(name, hall, rack, gib=512):
    return {"host": name, "hall": hall, "rack": rack, "memory_gib": gib, "cores": 128, "migration_gbps": 25}


def vm_row(name, host, gib=1, **more):
    return {"vm": name, "host": host, "memory_gib": gib, "vcpus": 1, **more}


class Lab(Api):
    """`waves lab up` of a small site: three schedulers, and agents with stand-in guests."""

    def __init__(self):
        self.dir = tempfile.mkdtemp(prefix="waves-limits-")
        self.out, self.last, self.sent, self.children, self.ids = self.dir + "/lab", 0, 0, {}, [0, 1, 2]
        self.file, self.credentials = self.out + "/cluster.json", self.out + "/credentials"
        atexit.register(self.close)

    def up(self, site, *options):
        self.waves("lab", "up", site, "--out", self.out, *options, check=True)
        with open(self.file) as file:
            self.listed = json.load(file)
        self.names = [one["id"] for one in self.listed["schedulers"]]
        self.apis = [
            (one["api"].rsplit(":", 1)[0], int(one["api"].rsplit(":", 1)[1])) for one in self.listed["schedulers"]
        ]
        self.tls = self.context("operator/lab")

    def process(self, i):
        return next(one for one in self.listed["processes"] if one["name"] == self.names[i])

    def pid(self, i):
        return self.children[i].pid if i in self.children else self.process(i)["pid"]

    def alive(self, i):
        if i in self.children:
            return self.children[i].poll() is None
        try:
            return len(os.listdir("/proc/%d/task" % self.pid(i))) > 1
        except OSError:
            return False

    def kill(self, i, how=signal.SIGKILL):
        if self.alive(i):
            os.kill(self.pid(i), how)
            if how == signal.SIGKILL:
                until(lambda: not self.alive(i), 20, 0.01)

    def start(self, i, *more):
        with open(self.log(i), "ab") as log:
            self.children[i] = subprocess.Popen(
                [*self.process(i)["command"], *more], stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def log(self, i):
        return self.process(i)["log"]

    def disk(self, i):
        command = self.process(i)["command"]
        return next(
            word[len("--data="):] if "=" in word else command[n + 1]
            for n, word in enumerate(command)
            if word.startswith("--data")
        )

    def raise_heap(self, heap):
        """Restarts the schedulers in turn, since a lab sizes their heap for the site that it began with."""
        for i in self.ids:
            self.kill(i)
            self.process(i)["command"] = [
                "-Xmx" + heap if word.startswith("-Xmx") else word for word in self.process(i)["command"]
            ]
            self.start(i)
            self.settled()

    def pauses(self):
        """(when the guest stopped, for how many seconds, its name) of each pause that has ended."""
        stopped, found = {}, []
        for event in self.seen("Stopped", "Running"):
            if event["event"] == "Stopped":
                stopped.setdefault(event["vm"], event["atS"])
            elif event["vm"] in stopped:
                found.append((stopped[event["vm"]], event["atS"] - stopped.pop(event["vm"]), event["vm"]))
        return found

    def go_on_alone(self, heap):
        """Ends the lab, and starts plain `waves scheduler` processes with this heap on its data folders."""
        self.waves("lab", "down", self.out, check=True)
        for i in self.ids:
            name = self.names[i]
            self.process(i)["command"] = [
                "env",
                "WAVES_JAVA_OPTS=-Xmx" + heap,
                WAVES,
                "scheduler",
                "--id",
                name,
                "--cluster",
                self.out + "/setup/cluster.json",
                "--data",
                "%s/data/%s" % (self.out, name),
                "--runtime",
                "%s/runtime/%s" % (self.out, name),
            ]
            self.start(i)
        self.file = self.out + "/setup/cluster.json"
        return self.settled()

    def exits(self):
        return {i: process.poll() for i, process in self.children.items() if process.poll() is not None}

    grep = Cluster.grep
    settled = Cluster.settled

    def seen(self, *kinds):
        """What the stand-in hypervisors recorded, in the order of time."""
        events = []
        for path in glob.glob(self.out + "/evidence/hypervisor-*"):
            with open(path) as file:
                events += [json.loads(line) for line in file if line.endswith("\n")]
        return sorted((event for event in events if event["event"] in kinds), key=lambda event: event["atS"])

    def close(self):
        for process in self.children.values():
            process.kill()
            process.wait()
        if os.path.exists(self.file):
            for i in self.ids if hasattr(self, "listed") else ():
                self.kill(i, signal.SIGCONT)
            self.waves("lab", "down", self.out)
        if os.environ.get("KEEP") == "1":
            print("kept", self.dir, flush=True)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)
