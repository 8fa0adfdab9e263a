"""Moves of one guest each, with one fault or one act of its owner at one step of the move."""
from __future__ import annotations

import argparse
import json
import random
import signal
import sys
import threading
from abc import ABC, abstractmethod
from pathlib import Path
from typing import Callable, NoReturn, Sequence

from .guest import Guest, domains
from .hosts import WAVES, Fault, Hall, Host, run, send, until
from .movers import records, write_site
from .probes import Tap, Wire, Witness
from .zoo import Kind, Zoo, each, note

SOURCE, DESTINATION = "a1", "b1"
OUTAGE_S = 3
TRIALS_PER_HALL = 16  # Every listing of a host passes through its tap, which is slow with many more guests.
OUTAGES = [f"{verb}-{victim}" for verb in ("kill", "freeze")
           for victim in ("source-agent", "destination-agent", "source-daemon", "destination-daemon", "leader")]
OUTAGES += ["isolate-source", "isolate-destination"]


class Trial(ABC):
    def __init__(self, zoo: Zoo, number: int, kind: str, step: str, fault: str) -> None:
        self.zoo, self.hall, self.kind, self.step, self.fault = zoo, zoo.hall, kind, step, fault
        self.source, self.destination = zoo.hosts[SOURCE], zoo.hosts[DESTINATION]
        zoo.kinds.append(Kind(zoo, f"{number}-{kind}", SOURCE))
        self.guest: Guest = zoo.kinds[-1].guest()
        self.witness = Witness(f"{zoo.shared}/witness-{number}")
        self.wires: dict[str, Wire] = {}
        self.sprung = threading.Event()
        self.mend: Callable[[], object] = lambda: None

    @abstractmethod
    def build(self) -> None:
        """Makes the guest, and records it."""

    @abstractmethod
    def act_as_owner(self) -> None:
        """Carries out a fault whose name begins with "owner"."""

    @abstractmethod
    def play(self, taps: dict[str, Tap]) -> list[str]:
        """Returns what went wrong."""

    def waves(self, *words: str) -> str:
        status, text = run([WAVES, *words, "--cluster", self.hall.cluster], 30)
        self.zoo.log(["waves", *words], status, text)
        return text

    def row(self) -> dict[str, object]:
        try:
            rows = records(json.loads(self.waves("why", self.guest.name, "--json")))
            return next(row for row in rows if row.get("vm") == self.guest.name and "state" in row)
        except (ValueError, StopIteration):
            return {}

    def strike(self) -> None:
        """Runs while the trapped call is held up."""
        verb, _, victim = self.fault.partition("-")
        host = self.source if victim.startswith("source") else self.destination
        if verb == "owner":
            self.act_as_owner()
        elif verb == "cut":
            host.power_off()
            self.mend = lambda: (host.power_on(), host.await_daemon(), host.start_agent())
        elif verb == "isolate":
            self.wires[host.name].whole.clear()
            self.mend = self.wires[host.name].whole.set
        elif verb == "freeze":
            pids = self.processes(host, victim)
            send(pids, signal.SIGSTOP)
            # nsenter stops itself when the agent under it stops, and would then never reap it.
            self.mend = lambda: send([*pids, *([host.agent.pid] if host.agent else [])], signal.SIGCONT)
        else:
            send(self.processes(host, victim), signal.SIGKILL)
            self.mend = (host.start_daemon if victim.endswith("daemon") else
                         host.start_agent if victim.endswith("agent") else lambda: self.hall.start_scheduler("s0"))
        self.sprung.set()

    def processes(self, host: Host, victim: str) -> list[int]:
        if victim == "leader":
            return [self.hall.schedulers["s0"].pid]
        return host.daemons() if victim.endswith("daemon") else host.agent_jvm()

    def has_left(self) -> bool:
        if until(lambda: self.guest.uuid not in domains(self.source), OUTAGE_S):
            return True
        if self.row().get("state") == "IN_DOUBT":
            note("  in doubt; " + " ".join(self.waves("resolve", self.guest.name).split()))
        return False

    def end(self) -> None:
        for host in self.zoo.hosts.values():
            run(host.client() + ["autostart", "--disable", self.guest.uuid])  # A later trial may reboot its host.
            run(host.client() + ["destroy", self.guest.uuid])


def main(about: str | None, make: Callable[[Zoo, int, str, str, str], Trial], kinds: Sequence[str],
         steps: Sequence[str], faults: Sequence[str], is_fair: Callable[[str, str], bool],
         on_request: Sequence[str] = ()) -> NoReturn:
    """`is_fair` says whether a guest must survive a fault at a step. Only --kind chooses a kind `on_request`."""
    parser = argparse.ArgumentParser(description=about, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--kind", action="append", choices=[*kinds, *on_request],
                        help=f"default, in turn: {', '.join(kinds)}")
    parser.add_argument("--step", action="append", choices=steps, help="default: all")
    parser.add_argument("--fault", action="append", choices=faults, help="default: all")
    parser.add_argument("--trials", type=int, help="draw so many; default: every fault at every step")
    parser.add_argument("--seed", type=int, default=1, help="fixes the order, and each trial's kind")
    parser.add_argument("--part", type=int, nargs=2, default=(1, 1), metavar=("I", "N"),
                        help="only part I of N, so that several runs can share the trials")
    options = parser.parse_args()
    cases = [(step, fault) for step in options.step or steps for fault in options.fault or faults
             if is_fair(step, fault)]
    random.Random(options.seed).shuffle(cases)
    chosen = options.kind or kinds
    part, parts = options.part
    drawn = list(enumerate(cases[:options.trials]))
    drawn = drawn[(part - 1) * len(drawn) // parts:part * len(drawn) // parts]
    failures = 0
    try:
        for first in range(0, len(drawn), TRIALS_PER_HALL):
            zoo = Zoo(Hall((SOURCE, DESTINATION)))
            failures += play_all(zoo, [make(zoo, i, chosen[i % len(chosen)], *case)
                                       for i, case in drawn[first:first + TRIALS_PER_HALL]])
            zoo.hall.close()
    except Fault as trouble:
        print(f"SET-UP FAILED: {trouble}")
        sys.exit(2)
    print(f"{len(drawn) - failures} of {len(drawn)} trials passed")
    sys.exit(1 if failures else 0)


def play_all(zoo: Zoo, trials: list[Trial]) -> int:
    """Returns how many have failed."""
    taps = {name: Tap(host) for name, host in zoo.hosts.items()}
    wires = {name: Wire(host) for name, host in zoo.hosts.items()}
    zoo.start()
    each(lambda trial: trial.build(), trials)
    for host in zoo.hosts.values():
        host.start_agent()
    if not until(lambda: all("connected" in Path(f"{zoo.hall.dir}/{name}-agent.log").read_text(errors="replace")
                             for name in zoo.hosts), 90):
        raise Fault("an agent does not connect")
    trials[0].waves("survey", write_site(zoo), "--for", "5s")
    failures = 0
    for trial in trials:
        trial.wires = wires
        try:
            wrong = trial.play(taps)
        except Fault as fault:
            wrong = [str(fault)]
        trial.end()
        failures += bool(wrong)
        note(f"{trial.guest.name:<22}{trial.step:<15}{trial.fault:<28}{'FAILED: ' + wrong[0] if wrong else 'ok'}")
    return failures
