"""Crossings of writing Linux guests with their disks, and the faults in them. checks/disks says what is judged."""
from __future__ import annotations

import contextlib
import itertools
import json
import math
import os
import random
import signal
import struct
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

import post_mortem
from ceph_cluster import POOL
from ceph_guests import CephHosts
from device_guests import DeviceHosts, IscsiHosts
from disk_guests import BLOCK, BLOCKS_A_DISK, FORMATS, MEMORY_MIB, Guest, Hosts, Relay, block_of, run, until
from two_hosts import Cluster

DATA_MIB = 32
BUDGET_GBPS, PAUSE_LIMIT_S = 1.0, 1.0
# After a fault has ended, its victim has this long to get going again.
RECOVERY_S = 30
# The fault comes up to so many seconds after its step has begun.
STEPS = {"seeding": 1.5, "copies lent": 0.3, "memory": 1.5, "stop": 0.04, "resume": 0.1}
VICTIMS = "source agent", "destination agent", "leader", "all schedulers", "qemu-nbd"
AGENTS_AND_SERVER = "source agent", "destination agent", "qemu-nbd"
DAEMONS = "source daemon", "destination daemon"
PATHS = "link", "source agent", "destination agent", "leader"


class Soak:
    """With local files. A subclass has another kind of storage."""

    def __init__(self, stack: contextlib.ExitStack, folder: Path, driver: str, draws: random.Random,
                 waves: Path) -> None:
        self.folder, self.draws = folder, draws
        self.breaches: list[str] = []
        self.struck: tuple[float, float] | None = None
        self.hosts = self.make_hosts(stack, driver)
        self.guests = [self.hosts.boot(name, DATA_MIB) for name in ("alone", "left", "right")]
        settings = {"max_downtime_ms": round(1000 * PAUSE_LIMIT_S), "stream_gbps": 1, "stores": self.hosts.stores()}
        self.cluster = cluster = Cluster(stack, folder, folder, BUDGET_GBPS, settings, waves)
        (cluster.site / "vms.csv").write_text("vm,host,vcpus,memory_gib,affinity_group\n" + "".join(
            f"{guest.name},a,1,{MEMORY_MIB / 1024},{'' if guest.name == 'alone' else 'pair'}\n"
            for guest in self.guests))
        self.links = {host: Relay(address) for host, address in cluster.addresses.items()}
        self.uplinks: dict[tuple[str, str], Relay] = {}
        cluster.configure(lambda: self.links["b"].link.carried, self.hosts.hypervisor)
        for host, link in self.links.items():
            cluster.commands[host] += ["--advertise", f"*={link.address}"]
            cluster.files[host] = self.relayed_cluster_file(host)
        self.before_agents_start()
        for name in cluster.commands:
            cluster.start(name)
        for guest in self.guests:
            guest.await_writes()
        cluster.ask("survey", cluster.site, check=False)

    def command(self, words: list[str]) -> list[str | Path]:
        return [self.cluster.waves, *words, "--cluster", self.cluster.file]

    @contextlib.contextmanager
    def explained(self) -> Iterator[None]:
        """Says why if the check fails. If it passes, this counts the aborted attempts by their reasons."""
        with post_mortem.on_failure(self.command, self.folder):
            yield
        reasons = Counter(event["reason"] for event in post_mortem.events(self.command) if event["event"] == "ABORTED")
        print(f"{reasons.total()} attempts were aborted", *(f"  {n}: {why}" for why, n in reasons.most_common()),
              sep="\n")

    @staticmethod
    def acts(driver: str) -> list[tuple[str, str]]:
        """Each fault, as an action and its victim."""
        victims = VICTIMS + (DAEMONS if driver == "libvirt" else ())
        return [*itertools.product(("kill", "freeze"), victims), *(("cut", path) for path in PATHS)]

    def make_hosts(self, stack: contextlib.ExitStack, driver: str) -> Hosts:
        return Hosts(stack, self.folder, driver)

    def before_agents_start(self) -> None:
        pass

    def subject(self, host: str) -> list[str]:
        """What a drain must empty, so that the disks move."""
        return ["--host", host]

    def has_seed(self, host: str, guest: Guest) -> bool:
        return any((self.folder / host / "disks/.waves").glob(f"*/seed-{guest.name}-*.1"))

    def has_disk(self, host: str, guest: Guest) -> bool:
        """Whether any disk there has the name that the guest uses."""
        return any(map(Path.exists, self.hosts.images(host, guest.name)))

    def is_lent(self, host: str, guest: Guest) -> bool:
        return self.has_disk(host, guest)

    def read_set_aside(self, host: str, guest: Guest) -> list[bytes]:
        aside = sorted((self.folder / host / "disks/.waves").glob(f"*/aside-{guest.name}-*.[01]"))
        disks = self.flattened(aside)
        for image in aside:
            image.unlink()
            Path(f"{image}.json").unlink()
        return disks

    def read_live(self, host: str, guest: Guest) -> list[bytes]:
        return self.flattened(self.hosts.images(host, guest.name))

    def flattened(self, images: list[Path]) -> list[bytes]:
        disks = []
        for kind, image in zip(FORMATS, images, strict=True):
            run("qemu-img", "convert", "-U", "-f", kind, "-O", "raw", image, flat := self.folder / "flat")
            disks.append(flat.read_bytes())
        return disks

    def is_clear(self) -> bool:
        """Whether the storage has nothing left of the last crossing but the guests' disks.

        A destination whose agent was killed may have set its copies aside, and is the next crossing's source.
        """
        return not any(self.folder.glob("[ab]/disks/.waves/*/aside-*"))

    def clear_up(self) -> None:
        def delete_set_aside() -> None:
            for guest in self.guests:
                self.cluster.ask("disks", "--delete", guest.name, check=False)
        until(lambda: self.is_clear() or delete_set_aside(), "the old images to be deleted", every_s=2)

    def relayed_cluster_file(self, host: str) -> Path:
        content = json.loads(self.cluster.file.read_text())
        for scheduler in content["schedulers"]:
            self.uplinks[host, scheduler["id"]] = relay = Relay(scheduler["agent"])
            scheduler["agent"] = relay.address
        (file := self.folder / f"cluster-{host}.json").write_text(json.dumps(content))
        return file

    def cross(self, number: int, step: str, action: str, victim: str) -> None:
        source, destination = "ba" if number % 2 else "ab"
        leader = json.loads(self.cluster.ask("status", "--json", check=False))["leader"]
        names = {"source": [source], "destination": [destination], "qemu-nbd": [destination], "leader": [leader],
                 "link": [], "all": [name for name in self.cluster.commands if name not in "ab"]}[victim.split()[0]]
        begun = self.watch(step, self.draws.choice(self.guests), destination)
        began, self.struck = time.time(), None
        fault = threading.Thread(target=self.inject, args=(begun, STEPS[step], action, victim, names), daemon=True)
        fault.start()
        self.cluster.ask("drain", *self.subject(source), "--to", f"hall-{destination}", "--name", f"crossing-{number}")
        for guest in self.guests:
            until(lambda: not self.has_disk(source, guest), f"{guest.name} to land")
            self.compare(guest, source, destination)
        fault.join()
        if not self.struck:
            raise SystemExit("the fault was never injected")
        self.judge_times(began, self.struck, action, victim)
        self.cluster.ask("drain", "--end", f"crossing-{number}")
        for guest in self.guests:
            if len(guest.switchovers()) != number + 1 or len(guest.running) != 1:
                raise SystemExit(f"{guest.name} has not moved just once: {guest.turns[-6:]}")
        self.clear_up()

    def judge_times(self, began: float, fault: tuple[float, float], action: str, victim: str) -> None:
        """Notes each breach of the budget or the pause limit in a crossing. These do not end the run."""
        found = [f"one second carried {bits / 1e9:.2f} Gbit" for link in self.links.values()
                 if (bits := 8 * link.link.fullest_second()) > BUDGET_GBPS * 1e9]
        # A cut link excuses nothing, and storage excuses a pause only if that begins while it is away.
        writes_excused_until = -math.inf if victim == "link" else fault[1] + RECOVERY_S
        pauses_excused_until = fault[1] if victim.endswith("cluster") else writes_excused_until
        for guest in self.guests:
            pauses = guest.pauses()
            # A slow write waits for a pause too, if it begins in one or just after it.
            writes = [(min([start] + [stop for stop, resume in pauses if stop < start < resume + 0.1]), end)
                      for start, end in guest.slow_writes]
            found += [f"{guest.name} {what} for {end - start:.2f} s"
                      for what, spans, excused_until in (("was paused", pauses, pauses_excused_until),
                                                         ("waited for a write", writes, writes_excused_until))
                      for start, end in spans if start > began and end - start > PAUSE_LIMIT_S
                      and not (end > fault[0] and start < excused_until)]
            # Storage that is away excuses a write, but not a guest that stands still.
            frozen_s = max([end - start for start, end in guest.freezes if start > began], default=0)
            if action in ("stall", "power off") and frozen_s > PAUSE_LIMIT_S:
                found.append(f"{guest.name} was frozen for {frozen_s:.2f} s")
        self.breaches += found
        print("".join(f"BREACH: {breach}; " for breach in found), end="")

    def watch(self, step: str, guest: Guest, destination: str) -> Callable[[], object]:
        """Returns a call that waits for the step."""
        if step == "seeding":
            return lambda: until(lambda: self.has_seed(destination, guest), step)
        if step == "copies lent":
            return lambda: until(lambda: self.is_lent(destination, guest), step)
        seen, wanted = threading.Event(), {"memory": "inmigrate", "stop": "STOP", "resume": "RESUME"}[step]
        guest.on_event = lambda event: seen.set() if event == wanted else None
        return seen.wait

    def inject(self, begun: Callable[[], object], within_s: float, action: str, victim: str, names: list[str]) -> None:
        begun()
        time.sleep(self.draws.uniform(0, within_s))
        began = time.time()
        self.strike(action, victim, names, self.draws.uniform(0.5, 4))
        self.struck = began, time.time()

    def strike(self, action: str, victim: str, names: list[str], length_s: float) -> None:
        if action == "cut":
            relays = [relay for ends, relay in self.uplinks.items() if set(ends) & set(names)] or self.links.values()
            for relay in relays:
                relay.link.cut_until = time.monotonic() + length_s
        pids = [] if action == "cut" else self.pids(victim, names)
        if action != "cut" and not pids:
            print(f"(no {victim} was running)", end=" ")
        send(pids, signal.SIGKILL if action == "kill" else signal.SIGSTOP)
        time.sleep(length_s)
        if action == "freeze":
            send(pids, signal.SIGCONT)
        elif action == "kill" and victim in DAEMONS:
            self.hosts.start_daemon(names[0])
        # A deputy kills an agent that is frozen in a pause.
        for name in names:
            if self.cluster.processes[name].poll() is not None:
                self.cluster.start(name)

    def pids(self, victim: str, names: list[str]) -> list[int]:
        if victim in DAEMONS:
            return [self.hosts.daemon_pid(names[0])]
        pids = [self.cluster.processes[name].pid for name in names]
        if victim == "qemu-nbd":
            children = (line.split() for line in run("ps", "-o", "pid=,comm=", "--ppid", str(pids[0])).splitlines())
            return [int(child[0]) for child in children if child[1] == victim]
        return pids

    def compare(self, guest: Guest, source: str, destination: str) -> None:
        guest.await_writes()
        synced = guest.await_writes()
        before, after = blocks_of(self.read_set_aside(source, guest)), blocks_of(self.read_live(destination, guest))
        last = max(write_in(block, content) for block, content in before.items())
        latest = {block_of(write): write for write in range(1, last + 1)}
        owed = latest | {block_of(write): write for write in range(last + 1, synced + 1)}
        for block, content in before.items():
            if write_in(block, content) != latest.get(block, 0):
                raise SystemExit(f"block {block} of {guest.name} is wrong at its source, {source}")
            # The guest goes on writing meanwhile, so a block may be read half written.
            found = max(write_in(block, after[block][at:at + 8] * (BLOCK // 8)) for at in (0, BLOCK - 8))
            if found < owed.get(block, 0) or (after[block] != content and found <= last):
                raise SystemExit(f"block {block} of {guest.name} is wrong at its destination, {destination}")


class CephSoak(Soak):
    """Each hall has a Ceph cluster, and a crossing empties both the hall and its cluster."""
    hosts: CephHosts

    @staticmethod
    def acts(driver: str) -> list[tuple[str, str]]:
        return [*(("kill", victim) for victim in AGENTS_AND_SERVER),
                ("freeze", "qemu-nbd"), ("cut", "link"), ("fill", "destination cluster"),
                *itertools.product(("stall", "power off"), ("source cluster", "destination cluster"))]

    def strike(self, action: str, victim: str, names: list[str], length_s: float) -> None:
        if not victim.endswith("cluster"):
            return super().strike(action, victim, names, length_s)
        ceph = self.hosts.ceph[names[0]]
        quota = "ceph", "osd", "pool", "set-quota", POOL, "max_bytes"
        begin, end = {"stall": (lambda: ceph.stall(True), lambda: ceph.stall(False)),
                      "fill": (lambda: ceph.run(*quota, "1"), lambda: ceph.run(*quota, "0")),
                      "power off": (ceph.power_off, ceph.power_on)}[action]
        begin()
        time.sleep(4 * length_s)
        end()

    def make_hosts(self, stack: contextlib.ExitStack, driver: str) -> Hosts:
        return CephHosts(stack, self.folder)

    def subject(self, host: str) -> list[str]:
        return ["--hall", f"hall-{host}"]

    def notes(self, host: str, pattern: str) -> list[Path]:
        return sorted((self.folder / host / "var/lib/waves-agent/stores").glob(f"*/*/{pattern}"))

    def has_seed(self, host: str, guest: Guest) -> bool:
        return bool(self.notes(host, f"seed-{guest.name}-*.1.rbd"))

    def has_disk(self, host: str, guest: Guest) -> bool:
        time.sleep(1)
        return bool(self.hosts.live(host, guest.name))

    def is_lent(self, host: str, guest: Guest) -> bool:
        return bool(self.notes(host, f"seed-{guest.name}-*.pulse"))

    def read_set_aside(self, host: str, guest: Guest) -> list[bytes]:
        """It restores each image as the manual says, and puts it back with the expiry by which its agent knows it."""
        ceph, disks = self.hosts.ceph[host], []
        entries = {image["name"]: image for image in ceph.ask("rbd", "trash", "ls", "--long", POOL)}
        for name in self.hosts.names(guest.name):
            expiry = time.mktime(time.strptime(entries[name]["status"], "protected until %a %b %d %H:%M:%S %Y"))
            ceph.run("rbd", "trash", "restore", f"{POOL}/{entries[name]['id']}")
            disks.append(self.hosts.export(host, name))
            ceph.run("rbd", "trash", "mv", time.strftime("--expires-at=%F %T", time.gmtime(expiry)), f"{POOL}/{name}")
        return disks

    def read_live(self, host: str, guest: Guest) -> list[bytes]:
        return [self.hosts.export(host, name) for name in self.hosts.names(guest.name)]

    def is_clear(self) -> bool:
        clusters = self.hosts.ceph.values()
        return not any(ceph.ask("rbd", "trash", "ls", POOL) for ceph in clusters) and sum(
            len(ceph.ask("rbd", "ls", POOL)) - 1 for ceph in clusters) == 2 * len(self.guests)


class DeviceSoak(Soak):
    """Each host has volumes, and each new one is full of its last user's data."""
    hosts: DeviceHosts | IscsiHosts

    @staticmethod
    def acts(driver: str) -> list[tuple[str, str]]:
        return [*itertools.product(("kill", "freeze"), AGENTS_AND_SERVER), ("cut", "link")]

    def make_hosts(self, stack: contextlib.ExitStack, driver: str) -> Hosts:
        return DeviceHosts(stack, self.folder)

    def before_agents_start(self) -> None:
        self.last_used = {guest.name: self.hosts.devices("a", guest.name) for guest in self.guests}

    def notes(self, host: str, pattern: str) -> list[Path]:
        return sorted((self.folder / host / "disks/.waves").glob(f"*/{pattern}"))

    def has_seed(self, host: str, guest: Guest) -> bool:
        return bool(self.notes(host, f"seed-{guest.name}-*.1.volume"))

    def is_lent(self, host: str, guest: Guest) -> bool:
        return bool(self.notes(host, f"seed-{guest.name}-*.pulse"))

    def has_disk(self, host: str, guest: Guest) -> bool:
        return len(self.notes(host, f"aside-{guest.name}-*.volume")) < 2

    def read_set_aside(self, host: str, guest: Guest) -> list[bytes]:
        return [device.read_bytes() for device in self.last_used[guest.name]]

    def read_live(self, host: str, guest: Guest) -> list[bytes]:
        self.last_used[guest.name] = self.hosts.devices(host, guest.name)
        return [device.read_bytes() for device in self.last_used[guest.name]]

    def is_clear(self) -> bool:
        return set(self.hosts.volumes("a") + self.hosts.volumes("b")) == set().union(*self.last_used.values())


class IscsiSoak(DeviceSoak):
    """Each hall has an iSCSI target, and a crossing empties both the hall and its target."""

    def make_hosts(self, stack: contextlib.ExitStack, driver: str) -> Hosts:
        return IscsiHosts(stack, self.folder)

    subject = CephSoak.subject
    notes = CephSoak.notes


def blocks_of(disks: list[bytes]) -> dict[int, bytes]:
    """By the guest's numbers. Blocks that it does not write count down from -1."""
    written, others = [], []
    for data in disks:
        blocks = [data[at:at + BLOCK] for at in range(0, len(data), BLOCK)]
        written += blocks[:BLOCKS_A_DISK]
        others += blocks[BLOCKS_A_DISK:]
    return dict(enumerate(others + written, -len(others)))


def write_in(block: int, content: bytes) -> int:
    """The number of the write that a block holds, or 0."""
    write = struct.unpack_from("<Q", content)[0]
    return write if write < 2**32 and block_of(write) == block and content == content[:8] * (BLOCK // 8) else 0


def send(pids: list[int], what: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, what)
