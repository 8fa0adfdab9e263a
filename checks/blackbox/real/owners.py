"""The tenants, who stop and start their guests with virsh, and look at their disks. Each act is recorded."""
import hashlib
import re
import subprocess
import time

from disk_guests import block_of
from soak import blocks_of, write_in

from ..night import wait_until
from .witness import BAR, HOSTS

# For each state in which an owner can keep a guest: the command that leads there, and the one that leads back.
STILL = {"paused": ("suspend", "resume"), "off": ("destroy", "start"), "saved": ("managedsave", "start")}
WRITES_WITHIN_S = 40


class Owner:
    def __init__(self, lab, vm):
        self.lab, self.vm, self.watched = lab, vm, lab.witness.vms[vm]
        self.state, self.console, self.booted_at = "running", lab.guests[vm].console, 0
        self.first = blocks_of(lab.hosts.read_disks(lab.hosts.definition("a-1", vm)))

    def act(self, host, command, state):
        sent, done = time.time(), self.lab.hosts.virsh(host, command, self.vm)
        self.lab.recorder.add("owner", vm=self.vm, host=host, command=command, state=state, sent=sent,
                              done=time.time(), ok=not done.returncode, error=done.stderr)
        if not done.returncode:
            self.state = state
        return not done.returncode

    def lines(self):
        """(synced writes, wrong blocks, failed calls), as the guest has printed them since it booted."""
        text = self.console.read_bytes()[self.booted_at:]
        return [tuple(map(int, line)) for line in re.findall(rb"<(\d+) (\d+) (\d+)>", text)]

    def read(self, host):
        """What a host's unbarred definition would give the guest. None if it has none, or the disks left meanwhile."""
        definition, lines = self.lab.hosts.definition(host, self.vm), self.lines()
        if not definition or BAR in definition:
            return None
        try:
            disks = self.lab.hosts.read_disks(definition)
        except subprocess.CalledProcessError:
            return None
        blocks, synced = blocks_of(disks), lines[-1][0] if lines else 0
        owed = {block_of(write): write for write in range(1, synced + 1)}
        held = {block: write_in(block, content) for block, content in blocks.items()}
        return {"host": host, "digest": hashlib.sha256(b"".join(disks)).hexdigest(), "synced": synced,
                "lost": sum(held[block] < write for block, write in owed.items()),
                "spoiled": sum(not held.get(block) and blocks.get(block) != content
                               for block, content in self.first.items()),
                "complaints": sum(lines[-1][1:]) if lines else 0,
                "steps_back": sum(line[0] <= last[0] for last, line in zip(lines, lines[1:]))}

    def note(self, when, reading):
        if reading:
            self.lab.recorder.add("disks", vm=self.vm, when=when, at=time.time(), **reading)

    def stop(self, state):
        """The promises assume that nobody acts in a switchover. So it acts only while the other host holds nothing."""
        if len(self.watched.seen) == 1 and (host := self.watched.sure):
            self.watched.still = True
            self.watched.still = self.act(host, STILL[state][0], state)
            if self.watched.still:
                self.note("stopped", self.read(host))

    def start(self, hosts):
        """A shut-off guest is tried on each host that defines it. At most one may let it start."""
        state, printed = self.state, self.console.stat().st_size
        readings = {host: self.read(host) for host in hosts}
        for host in hosts:
            if self.lab.hosts.definition(host, self.vm) and self.act(host, STILL[state][1], "running"):
                self.note("started", readings[host])
                self.booted_at = printed if state == "off" else self.booted_at
        if self.state == "running":
            wait_until(lambda: self.watched.running, 5, 0.01)
            self.watched.still = False

    def fidget(self, states, random, over):
        """Half of its starts are aimed at a move, which shows as a second definition."""
        while not over.wait(random.uniform(10, 30)):
            if self.state == "running":
                self.stop(random.choice(states))
                continue
            if random.random() < 0.5:
                wait_until(lambda: len(self.watched.seen) > 1 or over.is_set(), 15, 0.01)
            self.start([self.watched.last_sure] if self.state == "paused" else random.sample(HOSTS, 2))

    def inspect(self):
        """Records the state in which libvirt has the guest on each host."""
        def state(host):
            told = self.lab.hosts.virsh(host, "dominfo", self.vm).stdout
            found = re.search(r"State: +(.*)", told)
            return found and ("saved" if re.search("Managed save: +yes", told) else found[1].replace("shut ", ""))
        self.lab.recorder.add("inspection", vm=self.vm, wanted=self.state, found={host: state(host) for host in HOSTS})

    def try_out(self):
        """Lets the guest write once more, and then looks at its disks."""
        if self.state != "running":
            self.start([self.watched.last_sure])
        count = len(self.lines())
        writes = wait_until(lambda: len(self.lines()) > count + 1, WRITES_WITHIN_S)
        self.stop("paused")
        self.lab.recorder.add("try-out", vm=self.vm, writes=writes, at=time.time())
