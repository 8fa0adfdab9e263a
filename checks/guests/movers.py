"""The two ways to empty the hall: `waves`, and `virsh migrate` for comparison."""
from __future__ import annotations

import json
import re
import time
from pathlib import Path
from typing import Any, Callable, Iterable

import post_mortem

from .guest import DESTINATIONS, SOURCES, Guest, attributes, domains, virsh
from .hosts import WAVES, Host, run, until
from .zoo import Zoo, elapsed, note

# Seconds from the start by which each part must have ended.
PREPARED_BY, MOVED_BY = 270, 460
QUIET_S = 35  # The mover has finished when nothing has moved for this long. waves looks again every 30 s.


def by_virsh(zoo: Zoo) -> None:
    """One `virsh migrate` for each guest. Unix sockets in the shared folder stand in for the network."""
    def migrate(guest: Guest, to: Host) -> None:
        live = guest.before.state not in ("shut off", "saved")
        flags = ["--live" if live else "--offline"]
        if guest.before.facts["persistence"] == "yes":
            flags += ["--persistent", "--undefinesource"]
        if live:
            flags += ["--migrateuri", f"unix://{zoo.shared}/{guest.uuid[:8]}.memory"]
        local = [attributes(disk, "target")["dev"] for disk in guest.tree().findall("devices/disk[@device='disk']")
                 if not guest.path_of(disk).startswith(zoo.shared)]
        if local:
            flags += ["--copy-storage-all", "--migrate-disks", ",".join(local)]
            flags += ["--disks-uri", f"unix://{zoo.shared}/{guest.uuid[:8]}.disks"] if live else []
        words = ["migrate", guest.uuid, to.client()[-1], *flags]
        status, text = run(guest.host.client() + words, min(90, MOVED_BY - elapsed()))
        zoo.log(["virsh", *words], status, text)
        guest.moving = status == 124
        guest.told = " ".join(text.split()).removeprefix("error: ") if status else ""

    for host in zoo.hosts.values():
        for pool in virsh(host, "pool-list", "--name").split():
            virsh(host, "pool-refresh", pool)
    for number, guest in enumerate(zoo.to_move()):
        if elapsed() < MOVED_BY:
            migrate(guest, zoo.hosts[guest.only_to or DESTINATIONS[number // 2 % 2]])


def write_site(zoo: Zoo) -> str:
    """Every guest is in the inventory, whatever its state."""
    site = Path(zoo.hall.site)
    site.mkdir()
    (site / "site.yaml").write_text(
        "links:\n  - {name: only, between: [hall-a, hall-b], gbps: 4, mtu: 9000}\nmigration_share: 0.7\n"
        "rack_uplink_gbps: 4\nstream_gbps: 1\nmax_downtime_ms: 8000\nmax_throttle_pct: 0\nmax_split_s: 600\n"
        "vcpus_per_core: 4\nevacuate: {from: hall-a, to: hall-b, within: 60m}\n")
    (site / "hosts.csv").write_text("host,hall,rack,memory_gib,cores,migration_gbps,labels\n" + "".join(
        f"{name},hall-{name[0]},rack-{name},16,64,2,is-{name}\n" for name in zoo.hosts))
    (site / "vms.csv").write_text("vm,host,memory_gib,vcpus,uuid,dirty_mb_s,hot_gib,needs\n" + "".join(
        f"{guest.name},{guest.home.name},{guest.mib() / 1024},1,{guest.uuid},0.1,0.001,"
        f"{guest.only_to and 'is-' + guest.only_to}\n" for guest in zoo.to_move()), encoding="utf-8")
    return str(site)


def records(value: object) -> Iterable[dict[str, Any]]:
    """Every object in a JSON value."""
    if isinstance(value, dict):
        yield value
    for item in value.values() if isinstance(value, dict) else value if isinstance(value, list) else ():
        yield from records(item)


def in_state(rows: list[dict[str, Any]], *states: str) -> set[str]:
    return {row["vm"] for row in rows if "vm" in row and row.get("state") in states}


def by_waves(zoo: Zoo) -> None:
    """The runbook's steps: survey, prepare, evacuate."""
    def waves(seconds: float, *words: str) -> str:
        status, text = run([WAVES, *words, "--cluster", zoo.hall.cluster], seconds)
        zoo.log(["waves", *words], status, text)
        return text

    def listed(*words: str) -> list[dict[str, Any]]:
        text = waves(20, "status", "--json", "--timeout", "10s", *words)
        try:
            notes = re.split(r"(?m)^[\[{]", text)[0]
            return list(records(json.JSONDecoder().raw_decode(text, len(notes))[0]))
        except ValueError:
            return []

    def cause(guest: Guest, rows: list[dict[str, Any]], text: str) -> str:
        """The reason in the guest's record, or else a line that names the guest and says that it stays."""
        for row in rows:
            if row.get("vm") == guest.name and (row.get("cold_move") or row.get("state") == "BLOCKED"):
                return str((row.get("cold_move") or row).get("reason") or "")
        named = re.compile(rf"(?<![\w/-]){re.escape(guest.name)}(?![\w-]|\.\w)")
        for line in text.splitlines():
            if named.search(line) and re.search(r"(?i)problem|blocked|cannot|cold|left behind|shut off|refus", line):
                return re.sub(r"vm-[\w-]+(, vm-[\w-]+)+", guest.name, " ".join(line.split()))
        return ""

    site = write_site(zoo)
    for host in zoo.hosts.values():
        host.start_agent()
    logs = [Path(f"{zoo.hall.dir}/{name}-agent.log") for name in zoo.hosts]
    until(lambda: all(b"connected" in log.read_bytes() for log in logs), 20)
    text = waves(60, "survey", site, "--for", "20s")
    text += "\n" + waves(min(45, PREPARED_BY - elapsed()), "prepare", site, "--watch")
    text += "\n" + waves(15, "racks")
    rows = listed("--cold") + listed()
    for guest in zoo.to_move():
        guest.told = cause(guest, rows, text)
    note("surveyed and prepared")

    waves(40, "evacuate", site, "--anyway")
    left, changed = -1, elapsed()
    while elapsed() < MOVED_BY - 10:
        rows = listed()
        count = sum(len(domains(zoo.hosts[name])) for name in SOURCES)
        if count != left or in_state(rows, "WAITING", "MOVING", "STOPPED"):
            left, changed = count, elapsed()
        if elapsed() - changed > (QUIET_S if count else 5):
            break
        time.sleep(3)
    text, racks = waves(10, "status"), waves(10, "racks")
    for guest in zoo.to_move():
        guest.said = cause(guest, rows, text + "\n" + racks)
        guest.moving = guest.name in in_state(rows, "MOVING", "STOPPED")
    for line in racks.splitlines():
        note("racks: " + line)
    if any(domains(zoo.hosts[name]) for name in SOURCES):
        post_mortem.report(lambda words: [WAVES, *words, "--cluster", zoo.hall.cluster],
                           Path(zoo.hall.dir).glob("*.log"))


WAYS: dict[str, Callable[[Zoo], None]] = {"waves": by_waves, "virsh": by_virsh}
