"""A small real Ceph cluster with cephx: one monitor, one manager and one OSD, in a network namespace of its own."""
from __future__ import annotations

import contextlib
import json
import os
import signal
import subprocess
import uuid
from pathlib import Path
from typing import Any

from disk_guests import run, until
from two_hosts import start

POOL, USER = "vms", "guest"
DAEMONS = "mon", "mgr", "osd"
# Ceph keeps a log of these in memory, which costs much CPU.
QUIET = "osd", "bluestore", "bluefs", "bdev", "rocksdb", "ms", "auth", "optracker", "objclass", "mon", "paxos", "mgr"


class CephCluster:
    """It ends with the stack. The caller must be in a network namespace too, which gets a link to the cluster's."""

    def __init__(self, stack: contextlib.ExitStack, folder: Path, number: int) -> None:
        self.stack, self.folder, self.config = stack, folder, folder / "ceph.conf"
        self.address, self.secret, self.key = f"10.77.{number}.2", str(uuid.uuid4()), new_key()
        self.daemons: dict[str, subprocess.Popen[bytes]] = {}
        (folder / "osd.0").mkdir(parents=True)
        self.machine = self.make_machine(number)
        self.write_settings()
        self.run("ceph-mon", "-i", "0", "--mkfs", "--monmap", folder / "monmap")
        self.start("mon")
        self.start("mgr")
        self.run("ceph", "osd", "create", osd := str(uuid.uuid4()), "0")
        self.run("ceph-osd", "-i", "0", "--mkfs", "--no-mon-config", "--osd-uuid", osd)
        self.start("osd")
        self.run("ceph", "osd", "pool", "create", POOL, "4")
        self.run("rbd", "pool", "init", POOL)
        until(lambda: any(pool["stats"]["max_avail"] for pool in self.ask("ceph", "df")["pools"]), "Ceph's figures")

    def make_machine(self, number: int) -> list[str]:
        """Returns the words that run a program on it."""
        holder = start(self.stack, self.folder / "log", "unshare", "--net", "sleep", "inf")
        until(lambda: Path(f"/proc/{holder.pid}/comm").read_text() == "sleep\n", "a network namespace")
        there, link = ["nsenter", "-t", str(holder.pid), "--net"], f"ceph{number}"
        run("ip", "link", "add", link, "type", "veth", "peer", "name", "port", "netns", str(holder.pid))
        for where, device, last in ([], link, 1), (there, "port", 2):
            run(*where, "ip", "address", "add", f"10.77.{number}.{last}/24", "dev", device)
            run(*where, "ip", "link", "set", device, "mtu", "9000", "up")
        run(*there, "ip", "link", "set", "lo", "up")
        return there

    def write_settings(self) -> None:
        fsid, monitor = str(uuid.uuid4()), f"[v2:{self.address}:3300,v1:{self.address}:6789]"
        self.config.write_text(f"""[global]
fsid = {fsid}
mon_host = {monitor}
keyring = {self.folder}/keyring
run_dir = {self.folder}
crash_dir = {self.folder}
mon_data = {self.folder}/$name
osd_data = {self.folder}/$name
admin_socket =
log_file =
log_to_stderr = false
mon_cluster_log_to_file = false
mon_data_avail_crit = 0
paxos_propose_interval = 0.02
mgr_initial_modules =
mgr_module_path = {self.folder}/osd.0
mgr_stats_period = 1
mgr_tick_period = 1
bluestore_block_size = {4 << 30}
osd_memory_target = {1 << 30}
osd_pool_default_size = 1
osd_pool_default_pg_autoscale_mode = off
osd_crush_chooseleaf_type = 0
# A lone OSD that has stood still for longer than its read lease would serve nothing more.
osd_pool_default_read_lease_ratio = 100
""" + "".join(f"debug_{part} = 0/0\n" for part in QUIET))
        users = {name: (new_key(), "allow *") for name in ("mon.", "client.admin", "osd.0", "mgr.0")}
        users["client." + USER] = self.key, "profile rbd"
        (self.folder / "keyring").write_text("".join(
            f"[{name}]\nkey = {key}\n" + "".join(f'caps {daemon} = "{rights}"\n' for daemon in DAEMONS)
            for name, (key, rights) in users.items()))
        run("monmaptool", "--create", "--enable-all-features", "--set-min-mon-release", "pacific", "--fsid", fsid,
            "--addv", "0", monitor, self.folder / "monmap")

    def start(self, daemon: str) -> None:
        self.daemons[daemon] = start(self.stack, self.folder / "log", *self.machine, f"ceph-{daemon}", "-f", "-i", "0",
                                     "-c", self.config, "--public-addr", self.address)

    def power_off(self) -> None:
        for process in self.daemons.values():
            process.kill()
            process.wait()

    def power_on(self) -> None:
        for daemon in DAEMONS:
            self.start(daemon)

    def stall(self, stalled: bool) -> None:
        os.kill(self.daemons["osd"].pid, signal.SIGSTOP if stalled else signal.SIGCONT)

    def run(self, program: str, *words: str | Path) -> str:
        with (self.folder / "log").open("a") as log:
            return subprocess.run(["timeout", "180", program, "-c", self.config, *words], check=True, text=True,
                                  stdout=subprocess.PIPE, stderr=log).stdout

    def ask(self, program: str, *words: str) -> Any:
        return json.loads(self.run(program, *words, "--format=json"))

    def store(self) -> str:
        """What follows the store's name in an agent's `&store=`."""
        return f"rbd:{POOL},mon={self.address},user={USER},secret={self.secret}"

    def source(self, image: str) -> str:
        """The element that names an image in a libvirt definition."""
        return (f"<source protocol='rbd' name='{POOL}/{image}'><host name='{self.address}' port='6789'/>"
                f"<auth username='{USER}'><secret type='ceph' uuid='{self.secret}'/></auth></source>")


def new_key() -> str:
    return run("ceph-authtool", "--gen-print-key").strip()
