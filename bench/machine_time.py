"""Records what this machine's processors and disks do during an evacuation, for `bench/time-table`."""
from __future__ import annotations

import contextlib
import json
import os
import re
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

TICK_S = 1 / os.sysconf("SC_CLK_TCK")
CORE_STATES = "user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"


def processes(kind_of: Callable[[str], str | None]) -> Iterator[tuple[int, str, float]]:
    """The id, kind and CPU seconds of each process to whose command line `kind_of` gives a kind."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # It has just ended.
            if kind := kind_of((process / "cmdline").read_text(errors="replace")):
                stat = (process / "stat").read_text().rpartition(")")[2].split()
                yield int(process.name), kind, (int(stat[11]) + int(stat[12])) * TICK_S


def cores_s() -> Counter[str]:
    """The seconds that the cores which we may use have spent in each state."""
    ours = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    spent: Counter[str] = Counter()
    for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name in ours:
            spent.update({state: int(count) * TICK_S for state, count in zip(CORE_STATES, ticks)})
    return spent


def disks_busy_s() -> dict[str, float]:
    """How long each disk has had a request in hand."""
    return {row[2]: int(row[12]) / 1000 for row in map(str.split, Path("/proc/diskstats").read_text().splitlines())}


def stalled_s() -> dict[str, float]:
    """How long some thread has waited for a core, and for a disk. Empty if the kernel does not count that."""
    try:
        return {name: int(re.findall(r"total=(\d+)", Path("/proc/pressure", name).read_text())[0]) / 1e6
                for name in ("cpu", "io")}
    except OSError:
        return {}


@contextlib.contextmanager
def recording(file: Path, kind_of: Callable[[str], str | None], every_s: float) -> Iterator[None]:
    """Appends one line of running totals to the file at each interval. Processes that have ended stay counted."""
    ended = threading.Event()
    spent: dict[tuple[int, str], float] = {}

    def record() -> None:
        with file.open("w") as lines:
            while True:
                spent.update({(pid, kind): cpu_s for pid, kind, cpu_s in processes(kind_of)})
                kinds: Counter[str] = Counter()
                for (_, kind), cpu_s in spent.items():
                    kinds[kind] += cpu_s
                print(json.dumps({"atS": time.time(), "cores": len(os.sched_getaffinity(0)), "kinds": kinds,
                                  "states": cores_s(), "disks": disks_busy_s(), "stalled": stalled_s()}),
                      file=lines, flush=True)
                if ended.wait(every_s):
                    return

    recorder = threading.Thread(target=record)
    recorder.start()
    try:
        yield
    finally:
        ended.set()
        recorder.join()
