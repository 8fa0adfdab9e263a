"""A lab with a few real agents, inside the largest site that the least documented heap admits."""
from __future__ import annotations

import csv
import http.client
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

HEAP_MIB = 512
# As tools/java.sh gives a scheduler on a few cores.
HEAP_OPTIONS = [f"-Xms{HEAP_MIB}m", f"-Xmx{HEAP_MIB}m", "-XX:+UseG1GC", "-XX:MaxNewSize=64m", "-XX:GCTimeRatio=4"]
GUESTS = 1000
LINK_GBPS, DOWNTIME_MS = 10, 1000
SITE_YAML = f"""links:
  - {{name: north, between: [hall-a, hall-b], gbps: {LINK_GBPS}}}
migration_share: 0.7
rack_uplink_gbps: 100
stream_gbps: 10
max_downtime_ms: {DOWNTIME_MS}
max_throttle_pct: 99
max_split_s: 6000
vcpus_per_core: 4
evacuate: {{from: hall-a, to: hall-b, within: 5000h}}
"""
Row = dict[str, Any]


class SetUpFailed(Exception):
    pass


def until(test: Callable[[], Any], seconds: float) -> Any:
    end = time.monotonic() + seconds
    while not (found := test()) and time.monotonic() < end:
        time.sleep(0.2)
    return found


def read_table(path: Path) -> list[Row]:
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def write_site(folder: Path, tables: dict[str, list[Row]]) -> Path:
    folder.mkdir(exist_ok=True)
    (folder / "site.yaml").write_text(SITE_YAML)
    for name, rows in tables.items():
        with (folder / f"{name}.csv").open("w", newline="") as file:
            writer = csv.DictWriter(file, list(dict.fromkeys(key for row in rows for key in row)))
            writer.writeheader()
            writer.writerows(rows)
    return folder


def waves(*words: object, check: bool = True) -> subprocess.CompletedProcess[str]:
    done = subprocess.run(["./waves", *map(str, words)], capture_output=True, text=True, timeout=300)
    if check and done.returncode:
        raise SetUpFailed(f"waves {words[0]}: {done.stdout[-500:]}{done.stderr[-500:]}")
    return done


class Lab:
    def __init__(self, schedulers: int) -> None:
        self.folder = Path(tempfile.mkdtemp(prefix="waves-saturate-"))
        self.out, self.count = self.folder / "lab", schedulers
        self.file = self.out / "cluster.json"
        self.restarted: dict[int, subprocess.Popen[bytes]] = {}
        self.hosts: list[Row] = [{"host": f"real-{side}{n}", "hall": f"hall-{side}", "rack": f"real-{side}{n}",
                                  "memory_gib": 1024, "cores": 256, "migration_gbps": 25}
                                 for side in "ab" for n in (0, 1)]
        self.guests: list[Row] = [{"vm": f"guest-{n}", "host": f"real-a{n % 2}", "memory_gib": 1, "vcpus": 1}
                                  for n in range(GUESTS)]

    def up(self) -> None:
        small = write_site(self.folder / "small", {"hosts": self.hosts, "vms": self.guests})
        waves("lab", "up", small, "--out", self.out, "--schedulers", self.count)
        listed = json.loads(self.file.read_text())
        self.apis = [(host, int(port)) for one in listed["schedulers"] for host, port in [one["api"].rsplit(":", 1)]]
        by_name = {one["name"]: one for one in listed["processes"]}
        self.processes = [by_name[one["id"]] for one in listed["schedulers"]]
        waves("certs", "--cluster", self.file, "operator:flood")
        self.operator, self.flooder = self.tls("lab"), self.tls("flood")
        # A lab chooses the heap and the collector for the site that it began with.
        for index, process in enumerate(self.processes):
            os.kill(process["pid"], signal.SIGKILL)
            until(lambda: not self.replica(index), 10)
            time.sleep(1)
            self.start(index)
            self.settle()

    def start(self, index: int) -> None:
        process = self.processes[index]
        command = [word for word in process["command"] if not word.startswith(("-XX:+UseSerialGC", "-Xm"))]
        options_at = next(n for n, word in enumerate(command) if word.endswith("/java")) + 1
        command[options_at:options_at] = HEAP_OPTIONS
        with open(process["log"], "ab") as log:
            self.restarted[index] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def evacuate_largest_site(self, vms: int) -> None:
        """Begins with a site that is too large, and shrinks it by what the refusal says."""
        while True:
            waves("generate", "--out", self.folder / f"hall-{vms}", "--vms", vms, "--plain")
            self.tables = {name: read_table(self.folder / f"hall-{vms}/{name}.csv") + own
                           for name, own in (("hosts", self.hosts), ("vms", self.guests), ("traffic", []))}
            self.site = write_site(self.folder / "site", self.tables)
            done = self.cli("lab", "evacuate", self.site, "--anyway", "--overwrite")
            if not (needed := re.search(r"needs a heap of (\d+) MiB", done.stderr)):
                break
            vms = min(vms - 500, vms * HEAP_MIB // int(needed[1]))
        if done.returncode:
            raise SetUpFailed(done.stdout + done.stderr)
        self.cli("lab", "move", "--first", *(guest["vm"] for guest in self.guests))

    def cli(self, user: str, *words: object) -> subprocess.CompletedProcess[str]:
        return waves(*words, "--cluster", self.file, "--as", f"operator:{user}", check=False)

    def tls(self, user: str) -> ssl.SSLContext:
        tls = ssl.create_default_context(cafile=self.out / "credentials/ca.pem")
        tls.check_hostname = False
        tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        tls.load_cert_chain(self.out / f"credentials/operator/{user}.pem")
        return tls

    def call(self, index: int, path: str, body: Row | None = None, timeout_s: float = 30) -> tuple[int, Any]:
        """The other operator's request, on a new connection. The status is 0 if no answer came."""
        line = http.client.HTTPSConnection(*self.apis[index], context=self.operator, timeout=timeout_s)
        try:
            line.request("GET" if body is None else "POST", path, body and json.dumps(body),
                         {"Content-Type": "application/json"})
            answer = line.getresponse()
            return answer.status, json.loads(answer.read())
        except (OSError, http.client.HTTPException, ValueError) as error:
            return 0, repr(error)
        finally:
            line.close()

    def command(self, body: Row, first: int, seconds: float = 60) -> int:
        """Repeats a command at each scheduler in turn, as docs/api.md says. Returns the final status, or 0."""
        body, end = {"id": str(uuid.uuid4()), **body}, time.monotonic() + seconds
        while time.monotonic() < end:
            for step in range(self.count):
                status, _ = self.call((first + step) % self.count, "/v1/commands", body)
                if status not in (0, 307, 429, 503):
                    return status
            time.sleep(0.1)
        return 0

    def replica(self, index: int) -> Row:
        status, body = self.call(index, "/v1/replica", timeout_s=5)
        return dict(body) if status == 200 else {}

    def leader(self) -> int:
        found = until(lambda: [n for n in range(self.count) if self.replica(n).get("state") == "LEADER"], 90)
        if not found:
            raise SetUpFailed(f"no scheduler leads; these have ended: {self.ended()}")
        return int(found[0])

    def settle(self) -> None:
        members = ("LEADER", "FOLLOWER")
        if not until(lambda: all(self.replica(n).get("state") in members for n in range(self.count)), 120):
            raise SetUpFailed("the schedulers do not settle")
        self.leader()

    def ended(self) -> list[int]:
        return [index for index, process in self.restarted.items() if process.poll() is not None]

    def landed(self) -> int:
        """By the records of the destinations' hypervisors."""
        events = (json.loads(line) for path in (self.out / "evidence").glob("hypervisor-*")
                  for line in path.read_text().splitlines() if '"Running"' in line and line.endswith("}"))
        return len({event["vm"] for event in events if event["host"].startswith("real-b")})

    def close(self) -> None:
        for process in self.restarted.values():
            process.kill()
            process.wait()
        if self.file.exists():
            waves("lab", "down", self.out, check=False)
        if os.environ.get("KEEP") == "1":
            print("kept", self.folder)
        else:
            shutil.rmtree(self.folder, ignore_errors=True)
