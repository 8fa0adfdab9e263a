"""What a run left behind, and what follows from it: who owned each VM, and what had been asked, at any time."""
import bisect
import itertools
import json
import math
import pickle
from collections import defaultdict
from functools import cached_property
from typing import NamedTuple

from . import hall, model

ANSWERED = (0, 2, 3, 200, 409)
RECOVERY_S = 5


class Unknown(Exception):
    """The record cannot settle an item."""


class Pause(NamedTuple):
    vm: str
    source: str
    host: str
    began: float
    ended: float
    receiver: str


class Split(NamedTuple):
    """From the first member's stop, through its resume, until the last member runs in the same hall."""
    group: str
    first: Pause
    ended: float


class Evacuation(NamedTuple):
    number: int
    source: str
    targets: tuple
    began: float
    ended: float


def taken(call):
    """Whether a command was answered as done. A survey exits with 3 for what it found, and was still taken."""
    return call["status"] in (0, 200) or call["status"] == 3 and "survey" in call["request"]


def lines(path):
    return [json.loads(line) for line in path.read_text().splitlines(keepends=True) if line.endswith("\n")]


def ack(call):
    """The fields of a command's answer, from the API or the command line."""
    return call["body"].get("ack", call["body"]) if isinstance(call["body"], dict) else {}


def spare(lab):
    """The share of each budget that the lab told its schedulers to leave unused."""
    return max((float(word.split("=")[1]) / 100 for process in lab["processes"] for word in process["command"]
                if word.startswith("--spare-pct=")), default=0)


def load(out):
    """The raw record, as a dictionary of lists."""
    lab = json.loads((out / "lab/cluster.json").read_text())
    others = [line for path in sorted(out.glob("record-*.jsonl")) for line in lines(path)]
    raw = {"record": lines(out / "record.jsonl") + others, "hypervisor": [], "link": [], "launcher": [],
           "hall-network": [], "scale": lab["scale"], "spare": spare(lab)}
    for witness in ("hypervisor", "link", "hall-network", "launcher"):
        for path in sorted((out / "lab/evidence").glob(f"{witness}-*")):
            raw[witness] += lines(path)
    raw["program"] = [run for path in out.glob("on-resume.jsonl") for run in lines(path)]
    raw["logs"] = {path.name: path.read_text().splitlines() for kind in ("scheduler", "agent")
                   for path in sorted((out / "lab/logs").glob(f"{kind}-*"))}
    return raw


class History:
    ENDINGS = ("Destroyed", "Deleted", "Crashed")

    def __init__(self, raw, scenario):
        self.raw, self.scenario, self.hall, self.vms = raw, scenario, scenario.hall, scenario.hall.vms
        self.zero = min(line["sent"] for line in raw["record"] if "sent" in line)

    @cached_property
    def pickled(self):
        return pickle.dumps(self.raw)

    def when(self, at):
        """A time for a finding, with what the machine was suffering then."""
        near = [tick for tick in self.of("machine") if tick["began"] - 2 <= at <= tick["ended"] + 2]
        if not near:
            return f"at {at - self.zero:.2f} s"
        return (f"at {at - self.zero:.2f} s (load {near[0]['load']:.0f}, "
                f"a sleeper woke {max(tick['late_s'] for tick in near) * 1000:.0f} ms late)")

    def of(self, *kinds):
        return [line for line in self.raw["record"] if line["kind"] in kinds]

    def events(self, witness, *names):
        """A kind of witness's events. Each file must have been closed, and hold all that it counted."""
        events = self.raw[witness]
        closed = [event for event in events if event["event"] == "Closed"]
        if not closed or sum(event["events"] + 1 for event in closed) > len(events) \
                or len(closed) != sum(event["event"] == "Opened" for event in events):
            raise Unknown(f"the {witness} evidence is not whole")
        return sorted((event for event in events if event["event"] in names), key=lambda event: event["atS"])

    def reads(self, path):
        return [call for call in self.of("http") if call["path"].split("?")[0] == path and call["status"] == 200]

    def staged(self, stage, path):
        for call in self.reads(path):
            if call.get("stage") == stage:
                return call
        raise Unknown(f"the run did not reach the stage '{stage}'")

    def guests_in(self, call):
        """The VMs of a read, but for the one that only the operator's files have."""
        return [vm for vm in (call["body"] if call["path"] == "/v1/vms" else [call["body"]]) if vm["vm"] != hall.GHOST]

    def vm_reads(self):
        return ((call, vm) for call in self.reads("/v1/vms") + self.reads("/v1/vm") for vm in self.guests_in(call))

    @cached_property
    def faults(self):
        """The checker's own, and the rows of lab/faults.csv. What the lab noticed of the former is left out."""
        rows = dict(enumerate(self.scenario.lab_faults(self.of("scenario")[0]["seed"])))
        ended = {event["id"]: event["atS"] for event in self.raw["launcher"] if event["event"] == "FaultEnded"}
        return self.of("fault") + [
            {"action": event["action"], "names": event["names"], "began": event["atS"], "row": rows[event["id"]],
             "ended": ended.get(event["id"], event["atS"])}
            for event in self.raw["launcher"] if event["event"] == "FaultBegan" and event["id"] in rows]

    def faults_between(self, began, ended, hosts=()):
        """Those that hit the leader, its majority, the halls' paths or one of these hosts."""
        return [fault for fault in self.harms if fault["began"] <= ended and fault["ended"] >= began
                and (not set(fault["names"]) & set(hall.HALL_OF) or set(fault["names"]) & set(hosts))]

    @cached_property
    def harms(self):
        """A wrong clock excuses nothing, and nor does the loss of followers that the leader could do without."""
        real = [fault for fault in self.faults if not fault["action"].startswith("clock")]
        on_log = [fault for fault in real if not set(fault["names"]) & set(hall.HALL_OF)]
        return [fault for fault in real if fault not in on_log or not self.spared_leader(fault, on_log)]

    def spared_leader(self, fault, on_log):
        """Whether a majority was left alone meanwhile, with one replica of it seen to lead one term throughout."""
        meanwhile = [other for other in on_log if other["began"] <= fault["ended"] and other["ended"] >= fault["began"]]
        hit = {name for other in meanwhile for name in other["names"]}
        if 2 * len(hit) >= self.scenario.replicas or not all(other["names"] for other in meanwhile):
            return False
        led = [call for call in self.reads("/v1/replica")
               if call["body"]["state"] == "LEADER" and call["replica"] not in hit]
        return bool({call["body"]["term"] for call in led if call["done"] <= fault["began"]}
                    & {call["body"]["term"] for call in led if call["sent"] >= fault["ended"] + RECOVERY_S})

    def held_up_s(self, pause):
        """How much of the pause passed under a fault on its own nodes, or in the recovery from one or a `resolve`.

        None of it counts if the pause outlasts them."""
        spans = [(fault["began"], fault["ended"])
                 for fault in self.faults_between(pause.began, pause.ended, (pause.source, pause.receiver))]
        spans += [(self.crash(pause) or pause.began, command["done"]) for command in self.resolves(pause)]
        total, reached = 0, pause.began
        for began, ended in sorted(spans):
            until = min(ended + RECOVERY_S, pause.ended)
            total += max(until - max(began, reached), 0)
            reached = max(reached, until)
        return total if reached >= pause.ended else 0

    @cached_property
    def pauses(self):
        found, stops, receivers = [], {}, {}
        for event in self.events("hypervisor", "Receiving", "Stopped", "Running"):
            vm = event["vm"]
            if event["event"] == "Receiving":
                receivers[vm] = event["host"]
            elif event["event"] == "Stopped":
                stops[vm] = event, receivers.get(vm)
            elif vm in stops:
                stop, receiver = stops.pop(vm)
                found.append(Pause(vm, stop["host"], event["host"], stop["atS"], event["atS"], receiver))
        return found

    @cached_property
    def switchovers(self):
        return [pause for pause in self.pauses if pause.host != pause.source]

    def crash(self, pause):
        """When the destination lost the guest during this pause, if it did."""
        return next((event["atS"] for event in self.crashes if pause.began <= event["atS"] <= pause.ended
                     and (event["vm"], event["host"]) == (pause.vm, pause.receiver)), None)

    @cached_property
    def crashes(self):
        return self.events("hypervisor", "Crashed")

    @cached_property
    def births(self):
        return {event["vm"]: event["atS"] for event in self.events("hypervisor", "Created")}

    @cached_property
    def deaths(self):
        """When a tenant or a power cut ended a guest on the host that it had last run on."""
        found, hosts = {}, {}
        outages = [fault for fault in self.of("fault") if fault["action"] == "power-off"]
        for event in self.events("hypervisor", "Running", "Deleted", "Crashed"):
            if event["event"] == "Running":
                hosts[event["vm"]] = event["host"]
            elif hosts[event["vm"]] == event["host"] and (event["event"] == "Deleted" or any(
                    event["host"] in fault["names"] and fault["began"] <= event["atS"] <= fault["ended"]
                    for fault in outages)):
                found.setdefault(event["vm"], event["atS"])
        return found

    def ended_by(self, vm, at):
        return self.deaths.get(vm, math.inf) <= at

    def lost_between(self, vm, began, ended):
        """The pauses of this guest in which its destination had lost it, or was said to be off, within this span."""
        off = [command for command in self.sent("resolve_host_off") if command["sent"] <= ended]
        return [pause for pause in self.pauses if pause.vm == vm and pause.ended >= began
                and ((self.crash(pause) or math.inf) <= ended
                     or any(command["request"]["resolve_host_off"] == pause.receiver and command["done"] >= pause.began
                            for command in off))]

    def surely_listed(self, vm, call):
        """Whether the cluster had an inventory, and every one that was sent until then names this VM."""
        given = [command for command in self.sent("survey", "evacuate") if command["sent"] <= call["done"]]
        bodies = [command["request"].get("survey") or command["request"]["evacuate"].get("inventory")
                  for command in given]
        return (any(command["done"] <= call["sent"] for command in given)
                and all(vm in body["vms"] for body in bodies if body))

    def resolves(self, pause):
        """The operator's accepted words on this guest, during this pause."""
        return [command for command in self.sent("resolve_vm")
                if model.parts(command["request"])[1] == pause.vm
                and command["sent"] <= pause.ended and command["done"] >= pause.began]

    def sent(self, *kinds):
        """The commands of these kinds that were acknowledged."""
        return [command for command in self.commands.values() if model.parts(command["request"])[0] in kinds
                and any(map(taken, command["answers"]))]

    @cached_property
    def tenures(self):
        """For each VM, (host, earliest start, latest end). A commit lies between the stop and the resume."""
        found = {name: [[vm.host, -math.inf, math.inf]] for name, vm in self.vms.items()}
        for pause in self.pauses:
            # Only a lost guest, or the operator's word, takes a commit back.
            reverted = pause.host == pause.source and (self.crash(pause) or self.resolves(pause))
            for host in [pause.receiver, pause.source] if reverted else {pause.host} - {pause.source}:
                found[pause.vm][-1][2] = pause.ended
                found[pause.vm].append([host, pause.began, math.inf])
        return found

    def hosts(self, vm, began, ended):
        return {host for host, start, end in self.tenures[vm] if start <= ended and end >= began}

    def halls(self, vm, began, ended):
        return {hall.HALL_OF[host] for host in self.hosts(vm, began, ended)}

    @cached_property
    def splits(self):
        """The crossings of declared groups that took more than one commit."""
        found, under_way = [], defaultdict(list)
        where = {name: hall.HALL_OF[vm.host] for name, vm in self.vms.items()}
        for pause in self.switchovers:
            where[pause.vm], group = hall.HALL_OF[pause.host], self.vms[pause.vm].group
            if group:
                under_way[group].append(pause)
                if len({where[mate] for mate in self.hall.unit(pause.vm) if not self.ended_by(mate, pause.ended)}) == 1:
                    crossing = under_way.pop(group)
                    if max(each.began for each in crossing) > crossing[0].ended:
                        found.append(Split(group, crossing[0], pause.ended))
        return found + [Split(group, crossing[0], math.inf) for group, crossing in under_way.items()]

    def splits_between(self, vm, began, ended):
        return [split for split in self.splits
                if split.group == self.vms[vm].group and split.first.began <= ended and split.ended >= began]

    @cached_property
    def commands(self):
        """For each id that an operator sent: its request, its first sending, and its answers."""
        found = defaultdict(lambda: {"sent": math.inf, "done": math.inf, "answers": []})
        for call in self.of("http", "cli"):
            if call["request"] and "door" not in call and "reused" not in call:
                command = found[call["request"]["id"]]
                command.update(request=call["request"], who=call["who"], invalid=call.get("invalid", False)
                               or command.get("invalid"), sent=min(command["sent"], call["sent"]))
                if call["status"] in ANSWERED:
                    command["done"] = min(command["done"], call["done"])
                    command["answers"].append(call)
        return dict(found)

    @cached_property
    def log(self):
        """The commands in the order that the cluster last claimed. The item `order` tests that claim."""
        reads = self.reads("/v1/actions")
        if not reads:
            raise Unknown("the history was never read")
        return max(reads, key=lambda call: call["sent"])["body"]

    @cached_property
    def settings(self):
        """What the manual says must hold after each prefix of the log."""
        return model.replay(self)

    @cached_property
    def evacuations(self):
        """Each begins as its files are sent. Nothing is due then, so no move belongs to two."""
        halls, times = [self.settings[0]["halls"]], [-math.inf]
        for action, now in zip(self.log, self.settings[1:]):
            if now["evacuation"] > len(halls):
                halls.append(now["halls"])
                times.append(self.commands[action["id"]]["sent"])
        return [Evacuation(place + 1, halls[place][0], halls[place][1:], began, ended)
                for place, (began, ended) in enumerate(zip(times, times[1:] + [math.inf]))]

    @cached_property
    def bounds(self):
        """For each place in the log: when it had surely been committed, and before when it surely had not."""
        times = [self.commands.get(action["id"], {"sent": -math.inf, "done": math.inf}) for action in self.log]
        return (list(itertools.accumulate((each["done"] for each in reversed(times)), min))[::-1],
                list(itertools.accumulate((each["sent"] for each in times), max)))

    def settings_between(self, began, ended):
        """Every state of the settings that may have been current at some moment of this span."""
        committed_by, sent_after = self.bounds
        return self.settings[bisect.bisect_left(committed_by, began):bisect.bisect_right(sent_after, ended) + 1]
