"""Starts a small `waves lab`, and steers and watches it from outside. Run from the root of a checkout."""
import bisect
import csv
import http.client
import itertools
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
WAVES = str(Path("waves").resolve())
GBPS, GIB = 1e9 / 8, 2**30
TWO = {"a-1": "rack-1", "b-1": "rack-9"}


class SetUp(Exception):
    """The run did not reach the case."""


def until(condition, limit_s, what=None, every_s=0.05):
    end = time.time() + limit_s
    while not (met := condition()) and time.time() < end:
        time.sleep(every_s)
    if not met and what:
        raise SetUp(f"gave up waiting until {what}")
    return met


def table(path, rows, first=()):
    columns = list(dict.fromkeys([*first, *(key for row in rows for key in row)]))
    with open(path, "w", newline="") as file:
        writer = csv.DictWriter(file, columns)
        writer.writeheader()
        writer.writerows(rows)


def vm(name, host, gib=1, **more):
    return {"vm": name, "host": host, "memory_gib": gib, "vcpus": 1, **more}


def fault(at_s, action, target, for_s=0, step="", amount=""):
    return {"at_s": at_s, "action": action, "target": target, "for_s": for_s, "step": step, "amount": amount}


def write_site(folder, hosts, vms, links=None, lab=None, host_gib=64, host_more=None, **settings):
    """`hosts` maps a name to its rack; x-1 is in hall-x. `links` maps a name to Gbps, or to (Gbps, end, end)."""
    folder = Path(folder)
    shutil.rmtree(folder, ignore_errors=True)
    (folder / "lab").mkdir(parents=True)
    links = {
        name: link if isinstance(link, (tuple, list)) else (link, "hall-a", "hall-b")
        for name, link in ({"north": 10} if links is None else links).items()
    }
    settings = {
        "links": [{"name": name, "between": ends, "gbps": gbps} for name, (gbps, *ends) in links.items()],
        "migration_share": 0.7,
        "rack_uplink_gbps": 100,
        "stream_gbps": 10,
        "max_downtime_ms": 300,
        "max_throttle_pct": 99,
        "max_split_s": 600,
        "vcpus_per_core": 4,
        "evacuate": {"from": "hall-a", "to": "hall-b", "within": "1h"},
        **settings,
    }
    (folder / "site.yaml").write_text(
        "".join(f"{key}: {json.dumps(value)}\n" for key, value in settings.items() if value not in (None, []))
    )
    table(
        folder / "hosts.csv",
        [
            {
                "host": name,
                "hall": "hall-" + name[0],
                "rack": rack,
                "memory_gib": host_gib,
                "cores": 32,
                "migration_gbps": 25,
                **(host_more or {}).get(name, {}),
            }
            for name, rack in hosts.items()
        ],
    )
    table(folder / "vms.csv", vms, ("vm", "host", "memory_gib", "vcpus"))
    for name, rows in (lab or {}).items():
        if rows:
            table(folder / "lab" / f"{name}.csv", rows)
    return folder


class Lab:
    def __init__(self):
        self.work = Path(tempfile.mkdtemp(prefix="waves-"))
        self.dir, self.children, self.frozen, self.ids = self.work / "lab", {}, set(), itertools.count()
        self.zero, self.is_up = time.time(), False

    def say(self, text):
        print(f"[{time.time() - self.zero:6.1f} s] {text}", flush=True)

    def site(self, name, *words, **more):
        return write_site(self.work / name, *words, **more)

    def run(self, *words, limit_s=150):
        return subprocess.run([WAVES, *map(str, words)], capture_output=True, text=True, timeout=limit_s)

    def up(self, site, *options):
        self.is_up = True
        done = self.run("lab", "up", site, "--out", self.dir, "--faults", *options)
        if done.returncode:
            raise SetUp("lab up: " + done.stderr)
        self.listed = json.loads((self.dir / "cluster.json").read_text())
        self.apis = {each["id"]: each["api"] for each in self.listed["schedulers"]}
        self.tls = ssl.create_default_context(cafile=self.dir / "credentials/ca.pem")
        self.tls.load_cert_chain(self.dir / "credentials/operator/lab.pem")
        self.zero = time.time()

    def cli(self, *words, ok=(0,)):
        done = self.run(*words, "--cluster", self.dir / "cluster.json")
        if ok and done.returncode not in ok:
            raise SetUp(f"waves {' '.join(map(str, words))} exited with {done.returncode}: {done.stdout}{done.stderr}")
        return done

    def hall(self, verb, *words):
        done = self.run("lab", "hall", verb, self.dir, *words)
        if done.returncode:
            raise SetUp(f"lab hall {verb}: {done.stderr}")

    def http(self, scheduler, path, body=None, limit_s=3):
        connection = http.client.HTTPSConnection(self.apis[scheduler], timeout=limit_s, context=self.tls)
        try:
            connection.request(
                "POST" if body else "GET", path, body and json.dumps(body), {"Content-Type": "application/json"}
            )
            answer = connection.getresponse()
            text = answer.read()
            return answer.status, json.loads(text) if text[:1] in (b"{", b"[") else text.decode()
        except (OSError, http.client.HTTPException, ValueError) as error:
            return None, repr(error)
        finally:
            connection.close()

    def ask(self, path, body=None, limit_s=60):
        end = time.time() + limit_s
        while time.time() < end:
            for scheduler in self.apis:
                status, answer = self.http(scheduler, path, body) if scheduler not in self.frozen else (None, None)
                if status in (200, 400, 404, 409):
                    return answer
            time.sleep(0.1)
        raise SetUp(f"no answer to {path}")

    def command(self, **body):
        return self.ask("/v1/commands", {"id": f"c-{next(self.ids)}", **body})

    def status(self):
        return self.ask("/v1/status")

    def vm(self, name):
        return self.ask(f"/v1/vm?name={name}")

    def racks(self):
        return {rack["rack"]: rack["state"] for rack in self.ask("/v1/racks")}

    def leader(self):
        def find():
            return next(
                (
                    name
                    for name in self.apis
                    if name not in self.frozen
                    and (got := self.http(name, "/v1/replica"))[0] == 200
                    and got[1]["state"] == "LEADER"
                ),
                None,
            )

        return until(find, 60, "a scheduler leads")

    def report(self):
        self.cli("report", "--out", self.work / "report")
        with open(self.work / "report/report.csv", encoding="utf-8-sig") as file:
            return {row["vm"]: row for row in csv.DictReader(file)}

    def process(self, name):
        return next(
            each for each in json.loads((self.dir / "cluster.json").read_text())["processes"] if each["name"] == name
        )

    def pid(self, name):
        return self.children[name].pid if name in self.children else self.process(name)["pid"]

    def freeze(self, name):
        os.kill(self.pid(name), signal.SIGSTOP)
        self.frozen.add(name)

    def thaw(self, name):
        os.kill(self.pid(name), signal.SIGCONT)
        self.frozen.discard(name)

    def kill(self, name):
        pid = self.pid(name)
        os.kill(pid, signal.SIGKILL)
        self.frozen.discard(name)
        if name in self.children:
            self.children.pop(name).wait()

        def ended():
            try:
                return len(os.listdir(f"/proc/{pid}/task")) <= 1
            except OSError:
                return True

        until(ended, 10, every_s=0.01)

    def start(self, name):
        process = self.process(name)
        with open(process["log"], "a") as log:
            self.children[name] = subprocess.Popen(
                process["command"], stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )

    def evidence(self, witness, *kinds, **fields):
        """What the stand-in hypervisors, the links or the fault injector recorded, in the order of time."""
        events = [
            json.loads(line)
            for path in (self.dir / "evidence").glob(witness + "-*")
            for line in path.read_text().splitlines(keepends=True)
            if line.endswith("\n")
        ]
        return sorted(
            (
                event
                for event in events
                if (not kinds or event["event"] in kinds)
                and all(event.get(key) == value for key, value in fields.items())
            ),
            key=lambda e: e["atS"],
        )

    def seen(self, *kinds, **fields):
        return self.evidence("hypervisor", *kinds, **fields)

    def where(self):
        """The host on which each guest last began to run."""
        return {event["vm"]: event["host"] for event in self.seen("Running")}

    def pauses(self, name):
        """(stop, resume) for each pause of a guest. The resume is None while it is still stopped."""
        found = []
        for event in self.seen("Stopped", "Running", vm=name):
            if event["event"] == "Stopped":
                found.append([event, None])
            elif found and not found[-1][1]:
                found[-1][1] = event
        return found

    def throttle_s(self, name):
        total, since = 0, {}
        for event in self.seen("Throttled", "Destroyed", "Crashed", "Deleted", vm=name):
            share, began = since.pop(event["host"], (0, 0))
            total += share * (event["atS"] - began)
            since[event["host"]] = event.get("throttle", 0), event["atS"]
        return total + sum(share * (time.time() - began) for share, began in since.values())

    def arrivals(self, link, back):
        """(earliest, latest, bytes) for what a link carried one way. Whole only once the lab is down."""
        return sorted(
            (event["atS"] + early / 1e6, event["atS"] + late / 1e6, size)
            for event in self.evidence("link", "Arrived", link=link, back=back)
            for early, late, size in zip(event["earliestUs"], event["latestUs"], event["bytes"])
        )

    def story(self, name):
        for event in self.seen("Running", "Stopped", "Crashed", "Destroyed", "Deleted", vm=name):
            run = f" (run {event['run']})" if "run" in event else ""
            print(
                f"    hypervisor at {event['atS'] - self.zero:6.2f} s: {name} {event['event']} on {event['host']}{run}"
            )

    def down(self):
        if self.is_up:
            self.is_up = False
            for name in list(self.frozen):
                self.thaw(name)
            self.run("lab", "down", self.dir)
        for child in self.children.values():
            child.kill()
            child.wait()


def fullest_second(arrivals, began=0, ended=float("inf")):
    """(bytes, start) of the 1-second window in this span that surely held the most."""
    inside = [each for each in arrivals if each[0] >= began and each[1] <= ended]
    by_latest = sorted(inside, key=lambda each: each[1])
    latest, sums = [each[1] for each in by_latest], [0, *itertools.accumulate(each[2] for each in by_latest)]
    best, before = (0, began), 0
    for earliest, _, size in inside:
        best = max(best, (sums[bisect.bisect_right(latest, earliest + 1)] - before, earliest))
        before += size
    return best


def main(play):
    """`play` returns (whether the bug showed, what was seen)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    lab, code, words = Lab(), 2, "interrupted"
    try:
        broken, words = play(lab)
        code = 1 if broken else 0
    except SetUp as error:
        words = str(error)
    except Exception:
        words = traceback.format_exc()
    finally:
        lab.down()
        if os.environ.get("KEEP"):
            print("kept", lab.work)
        else:
            shutil.rmtree(lab.work, ignore_errors=True)
    print({0: "OK: ", 1: "BUG: ", 2: "SET-UP FAILED: "}[code] + words)
    sys.exit(code)
