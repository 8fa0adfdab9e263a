"""What the benchmarks on real QEMUs share: three schedulers, and the agents of two hosts, a and b, over one link."""
from __future__ import annotations

import contextlib
import json
import os
import re
import socket
import subprocess
import sys
import threading
from collections.abc import Callable, Iterable
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

from real_guests import wait_for

ROOT = Path(__file__).resolve().parent.parent
GIVEN_ADDRESSES: set[str] = set()
MIB = 1 << 20
SHARE = 0.7
PAUSE_MS = 300
HOST_GBPS = 400


def spawn(work: Callable[..., object], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


def free_address() -> str:
    """Never the same twice. The kernel may offer a port again until its process has bound it."""
    while True:
        with socket.create_server(("127.0.0.1", 0)) as probe:
            address = "%s:%d" % probe.getsockname()
        if address not in GIVEN_ADDRESSES:
            GIVEN_ADDRESSES.add(address)
            return address


def free_endpoint() -> tuple[str, int]:
    """For a server of this process. With port 0, it could take one that has been given to another."""
    host, port = free_address().split(":")
    return host, int(port)


def loopback_bytes() -> int:
    return int(re.search(r"lo: *(\d+)", Path("/proc/net/dev").read_text())[1])


def isolate(waves: Path = ROOT / "waves") -> None:
    """Runs this program again in a network namespace of its own, whose loopback then counts only its bytes."""
    if "BENCH_IS_ISOLATED" not in os.environ:
        subprocess.run([waves, "--version"], check=True, stdout=sys.stderr)  # A build needs the network.
        os.environ["BENCH_IS_ISOLATED"] = "1"
        as_root = ["--map-root-user"] if os.geteuid() else []
        os.execvp("unshare", ["unshare", *as_root, "--net", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def start(stack: contextlib.ExitStack, log: Path, *words: str | Path) -> subprocess.Popen:
    """Starts a process that is killed when the stack ends."""
    with log.open("a") as file:
        process = stack.enter_context(subprocess.Popen(words, stdout=file, stderr=file))
    stack.callback(process.kill)
    return process


def agent_monitors(folder: Path, vm: str) -> list[str]:
    """The options that let the agent of this folder drive a QEMU."""
    return [word for name in ("qmp", "fence") for word in (
        "-chardev", f"socket,id=waves-{name},path={folder}/{vm}.{name},server=on,wait=off",
        "-mon", f"chardev=waves-{name},mode=control")]


def serve_counters(stack: contextlib.ExitStack, carried_bytes: Callable[[], int], gbps: float) -> str:
    """Returns the URL of the counters of a link that carries nothing but moves."""
    class Page(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            octets = carried_bytes()
            figures = {"octets_total": octets, "migration_octets_total": octets, "speed_bits_per_second": gbps * 1e9}
            with contextlib.suppress(OSError):
                self.send_response(200)
                self.end_headers()
                self.wfile.write("".join(
                    f'waves_link_{name}{{link="only"}} {value}\n' for name, value in figures.items()).encode())

        def log_message(self, *_: object) -> None:
            pass

    server = HTTPServer(free_endpoint(), Page)
    spawn(server.serve_forever)
    stack.callback(server.shutdown)
    return "http://%s:%d/" % server.server_address


class Cluster:
    """Its processes end with the stack. The hosts' QEMUs listen in FOLDER/a and FOLDER/b, and FOLDER/start starts them.

    `settings` go into site.yaml. The ports and racks are never the limit. A host's first letter names its hall.
    """

    def __init__(self, stack: contextlib.ExitStack, folder: Path, logs: Path, budget_gbps: float,
                 settings: dict[str, object], waves: Path = ROOT / "waves", hosts: Iterable[str] = "ab",
                 host_gib: int = 512) -> None:
        self.stack, self.folder, self.logs, self.waves = stack, folder, logs, waves
        self.file, self.site = folder / "cluster.json", folder / "site"
        self.link_gbps = round(budget_gbps / SHARE, 6)
        self.addresses = {host: free_address() for host in hosts}
        self.commands: dict[str, list[str | Path]] = {}
        self.files: dict[str, Path] = {}
        self.processes: dict[str, subprocess.Popen] = {}
        self.site.mkdir()
        (self.site / "site.yaml").write_text(json.dumps({
            "links": [{"name": "only", "between": ["hall-a", "hall-b"], "mtu": 65536, "gbps": self.link_gbps}],
            "migration_share": SHARE, "rack_uplink_gbps": HOST_GBPS, "max_downtime_ms": PAUSE_MS,
            "max_throttle_pct": 99, "max_split_s": 600, "vcpus_per_core": 4,
            "evacuate": {"from": "hall-a", "to": "hall-b", "within": "1h"}} | settings))
        (self.site / "hosts.csv").write_text("host,hall,rack,memory_gib,cores,migration_gbps\n" + "".join(
            f"{host},hall-{host[0]},{host},{host_gib},96,{HOST_GBPS}\n" for host in hosts))

    def list_guests(self, names: list[str], **columns: object) -> None:
        """Writes vms.csv, with guests that are alike and on host a."""
        rows = [["vm", "host", "vcpus", *columns], *([name, "a", 1, *columns.values()] for name in names)]
        (self.site / "vms.csv").write_text("".join(",".join(map(str, row)) + "\n" for row in rows))

    def up(self, carried_bytes: Callable[[], int], only: Callable[[str], str], link: str | None = None) -> None:
        """`only` gives the text that marks a host's QEMUs. With `link`, host b is reached at that address."""
        self.configure(
            carried_bytes, lambda host: f"qemu:{self.folder}/{host}?start={self.folder}/start&only={only(host)}")
        if link:
            self.commands["b"] += ["--advertise", f"*={link}"]
        self.start_all()

    def start_all(self) -> None:
        """Returns once the agents have warmed up, since they send over the loopback for that."""
        logs = [self.logs / f"{host}.log" for host in self.addresses]
        before = [log.stat().st_size if log.exists() else 0 for log in logs]
        for name in self.commands:
            self.start(name)
        wait_for("agents' connections", lambda: all(
            b"connected scheduler" in log.read_bytes()[size:] for log, size in zip(logs, before)))

    def configure(self, carried_bytes: Callable[[], int], hypervisor: Callable[[str], str]) -> None:
        """Writes the cluster file and the certificates, and fills in `commands`."""
        ids = [f"scheduler-{i}" for i in range(3)]
        self.file.write_text(json.dumps({"credentials": "credentials", "schedulers": [
            {"id": name, "raft": free_address(), "agent": free_address(), "api": free_address()} for name in ids]}))
        self.ask("certs", "--site", self.site, "operator:bench")
        counters = serve_counters(self.stack, carried_bytes, self.link_gbps)
        for name in ids:
            self.commands[name] = ["scheduler", "--id", name, "--data", self.folder / name,
                                   "--runtime", self.folder / f"{name}-run", "--counters", counters]
        for host, address in self.addresses.items():
            self.commands[host] = ["agent", "--host", host, "--listen", address, "--hypervisor", hypervisor(host)]

    def start(self, name: str) -> None:
        # The variable, unlike the option, also suits the earlier releases that a benchmark compares with.
        words = "env", "WAVES_ALLOW_EMULATION=1", self.waves, *self.commands[name], "--cluster"
        self.processes[name] = start(self.stack, self.logs / f"{name}.log", *words, self.files.get(name, self.file))

    def ask(self, *words: str | Path, check: bool = True) -> str:
        """Runs a command, and returns what it printed. All of that is also in commands.log."""
        done = subprocess.run([self.waves, *words, "--cluster", self.file], capture_output=True, text=True)
        with (self.logs / "commands.log").open("a") as log:
            print(words[0], done.stdout, done.stderr, file=log)
        if check and done.returncode:
            raise SystemExit(done.stdout + done.stderr)
        return done.stdout
