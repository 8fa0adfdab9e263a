"""The operator's side of a generated hall: the site's files, the commands, and what `waves` says."""
from __future__ import annotations

import http.client
import json
import re
import ssl
import time
import uuid
from pathlib import Path
from typing import Any, Callable

from guests.hosts import Fault, Host, run, until
from guests.movers import records
from guests.probes import DEFINE, PREPARE, Tap, Trap
from guests.zoo import Zoo

from .combinations import EMPTIED, KEPT
from .family import TARGET
from .member import Member

MOST_SURVEYS = 8  # A survey is repeated while it says that a host has not answered.
SITE = f"""links:
  - {{name: only, between: [hall-a, hall-b], gbps: 40, mtu: 9000}}
migration_share: 0.7
rack_uplink_gbps: 40
stream_gbps: 1
max_downtime_ms: 20000
max_throttle_pct: 0
max_split_s: 600
vcpus_per_core: 4
evacuate: {{from: hall-a, to: hall-b, within: 60m}}
stores:
  - {{name: {EMPTIED}, hall: hall-a, moves_to: {TARGET}}}
  - {{name: {TARGET}, hall: hall-b}}
  - {{name: {KEPT}, hall: hall-b}}
"""


class Arrivals(Tap):
    """Acts at the moment at which a destination has first been given a certain guest, live or shut off."""

    def __init__(self, host: Host, actions: dict[str, Callable[[Host], None]]) -> None:
        self.host, self.actions = host, actions  # The actions are by UUID, and the destinations share them.
        super().__init__(host)

    def spring(self, call: tuple[int, int], arguments: bytes, answered: bool) -> Trap | None:
        if answered and call in (PREPARE, DEFINE):
            for guest in list(self.actions):
                if guest.encode() in arguments and (action := self.actions.pop(guest, None)):
                    return Trap(call, (), True, lambda: action(self.host))
        return None


class Cluster:
    def __init__(self, zoo: Zoo) -> None:
        self.zoo, self.hall = zoo, zoo.hall
        self.tls = ssl.create_default_context(cafile=self.hall.dir + "/credentials/ca.pem")
        self.tls.load_cert_chain(self.hall.dir + "/credentials/operator/admin.pem")
        self.address = json.loads(Path(self.hall.cluster).read_text())["schedulers"][0]["api"]

    def start(self, members: list[Member]) -> None:
        site = Path(self.hall.site)
        site.mkdir()
        (site / "site.yaml").write_text(SITE)
        (site / "hosts.csv").write_text("host,hall,rack,memory_gib,cores,migration_gbps\n" + "".join(
            f"{name},hall-{name[0]},rack-{name},64,64,3\n" for name in self.zoo.hosts))
        (site / "vms.csv").write_text("vm,host,memory_gib,vcpus,uuid,dirty_mb_s,hot_gib\n" + "".join(
            f"{it.name},{it.home.name},{it.mib() / 1024},1,{it.uuid},0.1,0.001\n" for it in members))
        self.start_agents(*self.zoo.hosts)

    def start_agents(self, *names: str) -> None:
        earlier = {name: len(self.log(name + "-agent")) for name in names}
        for name in names:
            self.zoo.hosts[name].start_agent()
        if not until(lambda: all("connected" in self.log(name + "-agent")[earlier[name]:] for name in names), 120):
            raise Fault("an agent does not connect")

    def log(self, name: str) -> str:
        path = Path(f"{self.hall.dir}/{name}.log")
        return path.read_text(errors="replace") if path.exists() else ""

    def waves(self, *words: str) -> tuple[int, str]:
        status, text = run([self.hall.waves, *words, "--cluster", self.hall.cluster], 240)
        self.zoo.log(["waves", *words], status, text)
        return status, text

    def must(self, *words: str) -> None:
        status, text = self.waves(*words)
        if status:
            raise Fault(f"waves {words[0]} exits with {status}: {text}")

    def api(self, path: str, command: dict[str, object] | None = None) -> Any:
        """For what is asked often, or in a hurry. The command line would start a JVM each time."""
        body = command and json.dumps({"id": uuid.uuid4().hex, **command})
        for _ in range(60):
            link = http.client.HTTPSConnection(self.address, timeout=30, context=self.tls)
            try:
                link.request("POST" if body else "GET", "/v1/" + path, body, {"Content-Type": "application/json"})
                answer = link.getresponse()
                said = f"{answer.status} {answer.read().decode()}"
            except (OSError, http.client.HTTPException) as error:
                said = str(error)
            finally:
                link.close()
            if body:
                self.zoo.log(["POST", body], 0, said)
            if said.startswith(("200 ", "409 ")):
                return json.loads(said[4:])
            time.sleep(1)
        raise Fault(f"the scheduler answers /v1/{path} with: {said}")

    def command(self, **command: object) -> None:
        self.api("commands", command)

    def vms(self) -> dict[str, dict[str, Any]]:
        return {row["vm"]: row for row in self.api("vms")}

    def cannot_move(self, *words: str) -> tuple[int, dict[str, str]]:
        """Runs a command that plans. Returns its exit status, and the reason for each VM that it says must stay."""
        for _ in range(MOST_SURVEYS):
            status, text = self.waves(*words, "--json")
            start = re.search(r"(?m)^\{", text)
            if not start:
                raise Fault(f"waves {words[0]} exits with {status}: {text}")
            answer = json.JSONDecoder().raw_decode(text, start.start())[0]
            if not answer.get("cpus", {}).get("unanswered"):
                break
        else:
            raise Fault(f"{MOST_SURVEYS} surveys have had no word from {answer['cpus']['unanswered']}")
        named = {}
        for row in records(answer):
            for blocked in row["blocked"] if isinstance(row.get("blocked"), list) else ():
                named[blocked["vm"]] = blocked["reason"]
            if row.get("other_hosts") == 0:
                named.update(dict.fromkeys(row["vms"], row["reason"]))
            if row.get("cold_move"):
                named[row["vm"]] = row["cold_move"]["reason"]
        return status, named

    def evidence(self, members: list[Member]) -> str:
        """What `waves` says of these guests, and the last lines that any log has on them."""
        named = re.compile(r"\b(" + "|".join(member.name for member in members) + r")\b")
        parts = [f"$ waves why {member.name}\n{self.waves('why', member.name)[1]}" for member in members]
        for name in [*self.hall.scheduler_ids, *(host + "-agent" for host in self.zoo.hosts)]:
            if lines := [line[:400] for line in self.log(name).splitlines() if named.search(line)]:
                parts.append("\n".join([f"{name}.log:", *lines[-6:]]))
        for member in members:
            log = Path(f"{member.host.home}/log/libvirt/qemu/{member.name}.log")
            if log.exists():
                lines = log.read_text(errors="replace").splitlines()
                parts.append("\n".join([f"QEMU's log of {member.name}:", *(line[:400] for line in lines[-2:])]))
        return "\n".join(parts)
