#!/usr/bin/env python3
"""Prints what a cluster has to say about a check that has failed: its status, its racks, why each VM is where it is,
its last events, and the end of each log. A check deletes its folder when it ends, so this is all that CI keeps.

Python checks call `report` or `on_failure`. A shell script runs this file, while its cluster is still up.
"""
from __future__ import annotations

import argparse
import contextlib
import json
import subprocess
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

# Turns the words of a `waves` command, such as ["why", "db"], into the whole command line that reaches the cluster.
Command = Callable[[list[str]], Sequence[str | Path]]

COMMAND_LIMIT_S = 20
MOST_VMS, MOST_EVENTS, LOG_LINES, LINE_CHARACTERS = 24, 80, 40, 400
AT_REST = "MOVED", "STAYING"


def ask(command: Command, *words: str) -> subprocess.CompletedProcess[str]:
    """It never raises, since the cluster may be dead, and the check's own failure must still be shown."""
    line = ["timeout", "--signal=KILL", str(COMMAND_LIMIT_S), *command([*words, "--timeout", "5s"])]
    return subprocess.run(line, stdin=subprocess.DEVNULL, capture_output=True, text=True, errors="replace")


def events(command: Command) -> list[dict[str, Any]]:
    """Empty if the cluster does not answer."""
    try:
        return [json.loads(line) for line in ask(command, "events").stdout.splitlines()]
    except ValueError:
        return []


def vm_names(command: Command) -> list[str]:
    """Those that are not at rest come first."""
    try:
        rows = json.loads(ask(command, "vms", "--json").stdout)
    except ValueError:
        return []
    return [row["vm"] for row in sorted(rows, key=lambda row: row["state"] in AT_REST)]


def event_line(event: dict[str, Any]) -> str:
    at = time.strftime("%T", time.localtime(event["epoch_ms"] / 1000))
    details = (f"{key}={value}" for key, value in event.items()
               if value and key not in ("index", "cursor", "event", "epoch_ms"))
    return " ".join([at, event["event"], *details])


def show(title: str, lines: Iterable[str]) -> None:
    print(f"--- {title}", *(line.rstrip()[:LINE_CHARACTERS] for line in lines), sep="\n", flush=True)


def report(command: Command, logs: Iterable[Path] = ()) -> None:
    questions = [["status"], ["racks"], *(["why", vm] for vm in vm_names(command)[:MOST_VMS])]
    with ThreadPoolExecutor(4) as pool:
        for words, answer in zip(questions, pool.map(lambda words: ask(command, *words), questions)):
            show("waves " + " ".join(words), (answer.stdout + answer.stderr).splitlines())
    show("the last events", map(event_line, events(command)[-MOST_EVENTS:]))
    for log in sorted(logs):
        with contextlib.suppress(OSError), log.open(errors="replace") as lines:
            show(f"the end of {log}", deque(lines, LOG_LINES))


@contextlib.contextmanager
def on_failure(command: Command, log_folder: Path, pattern: str = "*.log") -> Iterator[None]:
    """Reports if its body raises or exits with a failure. Enter it last, so that the cluster outlives it."""
    try:
        yield
    except (Exception, SystemExit) as failure:
        if not isinstance(failure, SystemExit) or failure.code:
            report(command, log_folder.glob(pattern))
        raise


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--log", type=Path, action="append", default=[], help="a log whose end is printed")
    parser.add_argument("waves", nargs="+", help="after --, the command line that runs `waves` against the cluster")
    options = parser.parse_args()
    report(lambda words: [*options.waves, *words], options.log)


if __name__ == "__main__":
    main()
