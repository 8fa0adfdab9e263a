"""What one client sends to each route, as fast as it is answered."""
from __future__ import annotations

import http.client
import itertools
import json
import threading
import time
import uuid
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from saturation.rig import DOWNTIME_MS, LINK_GBPS, Lab, Row, SetUpFailed, write_site

CONNECTIONS = 16
OWN_ADDRESS = ("127.0.0.2", 0)
GBPS, GIB = 125_000_000, 1 << 30


@dataclass(frozen=True)
class Flood:
    """`body` gives the nth request's, and is None for a read. `beside` runs again and again meanwhile."""
    name: str
    path: str
    body: Callable[[int], bytes] | None = None
    content_type: str = "application/json"
    beside: Callable[[int], object] | None = None


def commands(*bodies: Row) -> Callable[[int], bytes]:
    """Takes turns with these, each time with a new id."""
    texts = [json.dumps(body)[1:].encode() for body in bodies]
    return lambda n: b'{"id": "%s", %s' % (uuid.uuid4().hex.encode(), texts[n % len(texts)])


def inventory(lab: Lab, downtime_ms: int) -> Row:
    """The site, as a command carries it."""
    number = {row["vm"]: n for n, row in enumerate(lab.tables["vms"])}
    flows = lab.tables["traffic"]
    return {
        "links": [{"name": "north", "hall_a": "hall-a", "hall_b": "hall-b", "bytes_per_s": LINK_GBPS * GBPS}],
        "limits": {"migration_share": 0.7, "rack_uplink_bytes_per_s": 100 * GBPS, "stream_bytes_per_s": 10 * GBPS,
                   "max_downtime_s": DOWNTIME_MS / 1000, "max_throttle": 0.99, "max_split_s": 6000,
                   "vcpus_per_core": 4},
        "from_hall": "hall-a", "to_hall": "hall-b", "within_s": 5000 * 3600,
        "hosts": [{"name": row["host"], "hall": row["hall"], "rack": row["rack"], "cores": float(row["cores"]),
                   "memory_bytes": int(float(row["memory_gib"]) * GIB), "migration_bytes_per_s": 25 * GBPS}
                  for row in lab.tables["hosts"]],
        "vms": [{"name": row["vm"], "host": row["host"], "memory_bytes": int(float(row["memory_gib"]) * GIB),
                 "vcpus": float(row["vcpus"]), "app": row.get("app", ""), "max_throttle": 0.99,
                 "affinity_group": row.get("affinity_group", ""), "max_downtime_s": downtime_ms / 1000}
                for row in lab.tables["vms"]],
        "flow_from": [number[row["from"]] for row in flows], "flow_to": [number[row["to"]] for row in flows],
        "flow_bytes_per_s": [float(row["mbps"]) * GBPS / 1000 for row in flows]}


def posts(lab: Lab) -> dict[str, list[Flood]]:
    """The costliest bodies for each route that takes one. None stops the real guests' moves."""
    others = [row["vm"] for row in lab.tables["vms"] if not row["vm"].startswith("guest-")]
    racks = sorted({row["rack"] for row in lab.tables["hosts"] if row["rack"].startswith("ra-")})
    overwrite = {"origin": {"overwrite": True}}
    files = [inventory(lab, DOWNTIME_MS + step) for step in (1, 2, 3)]
    given = "/v1/commands"
    junk = b'{"exclude": {"vms": [' + b'"",' * (4 << 20) + b'""]}}'
    return {
        given: [
            Flood("light commands", given, commands({"exclude": {"vms": others[:1], "excluded": False}})),
            Flood("exclude of every VM", given,
                  commands(*({"exclude": {"vms": others, "excluded": on}} for on in (True, False)))),
            Flood("drains of every rack", given, commands(
                {"drain": {"name": "all", "racks": racks, "to_halls": ["hall-b"]}},
                {"steer_drain": {"name": "all", "pause": "to look"}}, {"steer_drain": {"name": "all", "end": True}})),
            Flood("new files in JSON", given, commands(*({"survey": one, **overwrite} for one in files))),
            Flood("evacuations to be checked", given,
                  commands(*({"evacuate": {"inventory": one}, **overwrite} for one in files))),
            Flood("returns to be checked", given, commands({"evacuate": {"back": True, "start_epoch_ms": 1}})),
            Flood("12 MiB of empty names", given, lambda _: junk),
            Flood("200 MiB of protobuf", given, lambda _, zeros=bytes(200 << 20): zeros, "application/x-protobuf")],
        "/v1/previews": [Flood("previews of a hall", "/v1/previews", commands(
            {"drain": {"hall": "hall-a", "to_halls": ["hall-b"]}}, {"rebalance": {}}))],
        **{path: [Flood(path, path, lambda _: b"{}")] for path in (
            "/v1/paths", "/v1/cpus", "/v1/replica/vouch", "/v1/replica/replace", "/v1/backup", "/v1/join")}}


def floods(lab: Lab) -> Iterator[Flood]:
    """One or more for every route of the schedulers' own description. A new route that takes a body needs an entry."""
    def give_files(n: int) -> None:
        rows = [{**row, "max_downtime_ms": DOWNTIME_MS + 10 + n % 1000} for row in lab.tables["vms"]]
        site = write_site(lab.folder / "changed", {**lab.tables, "vms": rows})
        lab.cli("flood", "evacuate", site, "--anyway", "--overwrite")

    bodies = posts(lab)
    queries = {"/v1/vm": ["?name=guest-0"], "/v1/definitions": ["?name=guest-0"], "/v1/report": ["", "?vms=true"]}
    for path, methods in lab.call(lab.leader(), "/v1/openapi.json")[1]["paths"].items():
        if "get" in methods:
            yield from (Flood(path + query, path + query) for query in queries.get(path, [""]))
        if "post" in methods and path not in bodies:
            raise SetUpFailed(f"{path} takes a body, and checks/saturation/floods.py has none for it")
        yield from bodies.get(path, [])
    yield Flood("the web page", "/")
    for path in ("/v1/report?vms=true", "/v1/ledger", "/v1/night"):
        yield Flood(f"{path} beside new files", path, beside=give_files)


class Running:
    """A flood under way. Three quarters of its connections go to the leader, and the rest to a follower."""

    def __init__(self, lab: Lab, flood: Flood, leader: int) -> None:
        self.lab, self.flood, self.over = lab, flood, threading.Event()
        self.answers: Counter[int] = Counter()
        self.runs_beside = 0
        self.numbers = itertools.count()
        self.threads = [threading.Thread(target=self.send, args=((leader + (n % 4 == 3)) % lab.count,), daemon=True)
                        for n in range(CONNECTIONS)]
        self.threads.append(threading.Thread(target=self.run_beside, daemon=True))
        for thread in self.threads:
            thread.start()

    def send(self, index: int) -> None:
        line = http.client.HTTPSConnection(*self.lab.apis[index], context=self.lab.flooder, timeout=60,
                                           source_address=OWN_ADDRESS)
        while not self.over.is_set():
            try:
                body = self.flood.body and self.flood.body(next(self.numbers))
                line.request("POST" if body else "GET", self.flood.path, body,
                             {"Content-Type": self.flood.content_type})
                answer = line.getresponse()
                while answer.read(1 << 20):
                    pass
                self.answers[answer.status] += 1
            except (OSError, http.client.HTTPException):
                self.answers[0] += 1
                line.close()
                time.sleep(0.1)
        line.close()

    def run_beside(self) -> None:
        while self.flood.beside and not self.over.is_set():
            self.flood.beside(next(self.numbers))
            self.runs_beside += 1

    def served(self) -> int:
        """How many requests have had a final answer, or how many runs beside them have ended."""
        final = sum(count for status, count in list(self.answers.items()) if status not in (0, 307, 429, 503))
        return min(final, self.runs_beside) if self.flood.beside else final

    def stop(self) -> None:
        self.over.set()
        for thread in self.threads:
            thread.join()
