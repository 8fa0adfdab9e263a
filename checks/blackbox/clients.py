"""The operators and viewers. They follow the manual: a command is repeated with its id until it is answered."""
import itertools
import time
from datetime import datetime, timezone

from . import hall

PATIENCE_S = 120
READS = ["/v1/vms", "/v1/vms", "/v1/status", "/v1/status", "/v1/hosts", "/v1/racks", "/v1/actions", "/v1/replica"]


def when(at):
    """A whole second since 1970, as the command line takes it."""
    return datetime.fromtimestamp(at, timezone.utc).isoformat()


def inventory(believed):
    """As much of an inventory as the checker's model needs. The command line sends it whole."""
    return {"limits": {"migration_share": believed.share}, "halls": believed.halls,
            "windows": believed.windows(), "compression": believed.compression,
            "vms": sorted(set(believed.vms) - set(believed.unborn))}


def survey(site, believed):
    return {"survey": inventory(believed)}, ["survey", site, "--for", "1s"]


def evacuate(site, believed, rack=None, start=None):
    body, words = {"inventory": inventory(believed)}, ["evacuate", site, "--anyway"]
    if rack:
        body, words = body | {"racks": [rack]}, words + ["--rack", rack]
    if start:
        body, words = body | {"start_epoch_ms": start * 1000}, words + ["--start", when(start)]
    return {"evacuate": body}, words


def evacuate_if_it_fits(site, believed):
    body, words = evacuate(site, believed)
    return body, [word for word in words if word != "--anyway"]


def evacuate_like(site, believed, plan):
    body, words = evacuate(site, believed)
    return body, words + ["--like", plan]


def go_back():
    return {"evacuate": {"back": True}}, ["return"]


def move(vms, back=False, first=False):
    return ({"move": {"vms": vms, "back": back, "first": first}},
            ["move", *vms] + ["--back"] * back + ["--first"] * first)


def move_to(vm, host):
    return {"move": {"vms": [vm], "to": host, "back": False}}, ["move", vm, "--to", host]


def rebalance(name):
    return {"rebalance": {"hall": name}}, ["rebalance", "--hall", name]


def drain(name, hosts=(), racks=(), to=(), at_once=0, priority=0, put_back=False):
    options = {"--host": ",".join(hosts), "--rack": ",".join(racks), "--to": ",".join(to), "--at-once": at_once,
               "--priority": priority}
    return ({"drain": {"name": name, "hosts": hosts, "racks": racks, "to_halls": to, "at_once": at_once,
                       "priority": priority} | ({"put_back": True} if put_back else {})},
            ["drain", "--name", name] + [f"{option}={value}" for option, value in options.items() if value]
            + ["--put-back"] * put_back)


def give_back(name, host):
    return {"steer_drain": {"name": name, "done": host}}, ["drain", "--name", name, "--done", host]


def end_drain(name):
    return {"steer_drain": {"name": name, "end": True}}, ["drain", "--end", name]


def prepare(on):
    return {"set_preparing": on}, ["prepare"] + ["--end"] * (not on)


def prepare_and_watch():
    body, words = prepare(True)
    return body, words + ["--watch"]


def delete_disks(vms):
    return {"delete_set_aside": {"vms": vms}}, ["disks", "--delete", ",".join(vms)]


def delete_all_disks():
    return {"delete_set_aside": {"everything": True}}, ["disks", "--delete-all"]


def schedule(start, deadline):
    return ({"set_schedule": {"start_epoch_ms": start * 1000, "deadline_epoch_ms": deadline * 1000}},
            ["schedule", "--start", when(start), "--deadline", when(deadline)])


def limits(vm, pause_ms, throttle_pct):
    return ({"set_vm_limits": {"vm": vm, "max_downtime_s": pause_ms / 1000, "max_throttle": throttle_pct / 100}},
            ["limits", vm, "--max-downtime-ms", pause_ms, "--max-throttle-pct", throttle_pct])


def staging(group, on):
    return {"allow_staging": {"group": group, "allowed": on}}, ["staging", group] + ["--undo"] * (not on)


def resolve(vm):
    return {"resolve_vm": vm}, ["resolve", vm]


def resolve_gone(vm):
    return {"resolve_gone": vm}, ["resolve", "--gone", vm]


def revoke(who):
    return {"revoke": who}, ["revoke", who]


def host_off(host):
    return {"resolve_host_off": host}, ["resolve", "--host-off", host]


def pause(on):
    return {"set_paused": on}, ["pause" if on else "resume"]


def budget(link, gbps=None):
    if gbps is None:
        return {"set_budget": {"link": link}}, ["budget", link, "--reset"]
    return {"set_budget": {"link": link, "bytes_per_s": gbps * hall.GBPS}}, ["budget", link, gbps]


def cordon(host, on):
    return {"cordon": {"host": host, "cordoned": on}}, ["cordon", host] + ["--undo"] * (not on)


def exclude(vms, on):
    return {"exclude": {"vms": vms, "excluded": on}}, ["exclude", *vms] + ["--undo"] * (not on)


def cancel(vms):
    return {"cancel": {"vms": vms}}, ["cancel", *vms]


def cancel_group(group):
    return {"cancel": {"groups": [group]}}, ["cancel", "--group", group]


def cancel_all():
    return {"cancel": {"everything": True}}, ["cancel", "--all"]


class Client:
    def __init__(self, cluster, name, random, over, use_cli=False):
        self.cluster, self.random, self.over, self.use_cli = cluster, random, over, use_cli
        self.ids = (f"{name}-{n}" for n in itertools.count())
        self.vms, self.asked = list(cluster.hall.vms), []

    def replica(self):
        return self.random.choice(list(self.cluster.apis))

    def send(self, request, words, **notes):
        deadline, replica = time.time() + PATIENCE_S, self.replica()
        while time.time() < deadline:
            if self.use_cli:
                call = self.cluster.cli([*words, "--id", request["id"]], request, **notes)
            else:
                call = self.cluster.http(replica, "/v1/commands", request, **notes)
            if call["status"] in (0, 2, 3, 200, 400, 409):
                return call
            replica = call.get("leader") or self.replica()
            time.sleep(0.05)
        raise TimeoutError(f"no answer to {request} in {PATIENCE_S} s")

    def command(self, form, **notes):
        body, words = form
        request = {"id": next(self.ids), **body}
        self.asked.append((request, words))
        return self.send(request, words, **notes)

    def refused(self, form, status):
        """Sends a command that must be refused now. Returns a way to repeat it, when it would be sound."""
        request = self.command(form, invalid=True, expect=status)["request"]
        return lambda: self.send(request, form[1], expect=status, late=True)

    def evacuate(self):
        return self.command(evacuate(self.cluster.site, self.cluster.hall) if self.use_cli
                            else ({"evacuate": {"anyway": True}}, []))

    def read(self, path, **notes):
        deadline = time.time() + PATIENCE_S
        while (call := self.cluster.http(self.replica(), path, **notes))["status"] != 200:
            if time.time() > deadline:
                raise TimeoutError(f"no answer to {path} in {PATIENCE_S} s")
            time.sleep(0.1)
        return call["body"]

    def vm(self, name):
        return self.read(f"/v1/vm?name={name}")

    def ask_for_moves(self):
        while not self.over.wait(self.random.uniform(0.2, 1.2)):
            vms, draw = self.random.sample(self.vms, self.random.choice([1, 1, 2])), self.random.random()
            if draw < 0.15 and self.asked:
                self.send(*self.random.choice(self.asked))
            elif draw < 0.22:
                self.command(cancel(vms + ["no-such-vm"]), invalid=True)
            elif draw < 0.4:
                self.command(cancel(vms))
            elif draw < 0.44:
                self.evacuate()
            else:
                self.command(move(vms, back=draw < 0.75))

    def hold(self, do, undo, for_s):
        self.command(do)
        self.over.wait(for_s)
        self.command(undo)

    def steer(self):
        while not self.over.wait(self.random.uniform(0.2, 1)):
            host, vm = self.random.choice(hall.HOSTS), self.random.choice(self.vms)
            self.hold(*self.random.choice([(cordon(host, True), cordon(host, False), 4),
                                           (exclude([vm], True), exclude([vm], False), 4),
                                           (pause(True), pause(False), 1.5)]))

    def set_budgets(self):
        while not self.over.wait(self.random.uniform(2, 6)):
            link = self.random.choice(list(hall.LINKS))
            self.hold(budget(link, self.random.choice([0, 1, 2])), budget(link), 7)

    def watch(self, replica):
        while not self.over.wait(0.08):
            path = self.random.choice(READS + [f"/v1/vm?name={self.random.choice(self.vms)}"])
            self.cluster.http(replica, path, who="viewer:eve")

    def chase(self, replica):
        """Asks where each guest is as soon as it has resumed, when a stale answer is likeliest."""
        for event, new in self.cluster.follow_guests(self.over.is_set):
            if new and event["event"] == "Running":
                self.cluster.http(replica, f"/v1/vm?name={event['vm']}", who="viewer:eve")

    def try_doors(self):
        """Every kind of caller tries a read and a command at every scheduler."""
        token = self.cluster.cli(["token"])["body"]["token"]
        forged = token.replace(token.split(".")[1], str(int(token.split(".")[1]) + 1))
        callers = {who: {"who": who} for who in ("viewer:eve", "agent:a-1", "nobody", "stranger", "tls-1.2")}
        callers |= {"token": {"who": "nobody", "token": token}, "forged": {"who": "nobody", "token": forged}}
        for replica in self.cluster.apis:
            for door, caller in callers.items():
                self.cluster.http(replica, "/v1/status", door=door, **caller)
                self.cluster.http(replica, "/v1/commands", {"id": next(self.ids), "set_paused": True},
                                  door=door, **caller)
            for probe in ("/healthz", "/readyz"):
                self.cluster.http(replica, probe, who="nobody", door="probe")
            self.cluster.hang_up(replica)
        self.cluster.cli(["pause"], who="viewer:eve", expect=1)
        self.cluster.cli(["budget", "north", 11, "--id", "too-much"], {"id": "too-much", **budget("north", 11)[0]},
                         invalid=True, expect=2)
