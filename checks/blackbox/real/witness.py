"""What the two hosts hold, from libvirt's files and from a monitor of each QEMU. Nothing here asks the product."""
import json
import threading
import time
from contextlib import suppress
from pathlib import Path

HOSTS = "a-1", "b-1"
LOOK_EVERY_S = 0.01
# The disk by which the manual says that a definition is barred.
BAR = "sdzzz"


class Witness:
    """Records each change as `turn` or `seen`, and also writes the evidence that a lab's hypervisor would.

    In that evidence, a VM is `Running` on a host while it is surely that host's, and is `Stopped` in between. A guest
    is surely a host's while it runs there. While its owner keeps it still, it is surely a host's if only that host
    has a QEMU or an unbarred definition. So the items on ownership judge every kind of guest alike.
    """

    def __init__(self, lab):
        self.lab, self.over, self.written = lab, threading.Event(), 0
        self.file = (lab.lab / "evidence/hypervisor-real").open("w", buffering=1)
        self.vms = {name: Watched(self, guest) for name, guest in lab.guests.items()}
        self.write("Opened", 0)
        self.look()
        self.thread = threading.Thread(target=self.watch, daemon=True)
        self.thread.start()

    def write(self, event, at, **fields):
        self.written += 1
        self.file.write(json.dumps({"event": event, "atS": at, **fields}) + "\n")

    def look(self):
        for vm in self.vms.values():
            vm.look()

    def watch(self):
        while not self.over.wait(LOOK_EVERY_S):
            self.look()

    def close(self):
        """Evidence that is not closed counts as cut short."""
        was_watching = self.thread.is_alive()
        self.over.set()
        self.thread.join()
        if was_watching:
            self.write("Closed", time.time(), events=self.written)


class Watched:
    """One VM. Its owner sets `still` from before a stop until after the next start."""

    def __init__(self, witness, guest):
        self.witness, self.lab, self.guest, self.name = witness, witness.lab, guest, guest.name
        self.still, self.sure, self.seen, self.looked = False, None, {}, time.time()
        self.host_of, self.running, self.turned, self.turns_read = {}, set(), set(), len(guest.turns)

    def holdings(self):
        qemus = set(self.guest.qemus)
        for pid in qemus - set(self.host_of):
            with suppress(OSError, StopIteration):
                words = Path(f"/proc/{pid}/cmdline").read_text()
                self.host_of[pid] = next(host for host in HOSTS if f"{self.lab.lab}/{host[0]}/" in words)
        found = {}
        for host in HOSTS:
            text = self.lab.hosts.definition(host, self.name)
            has_qemu = any(self.host_of.get(pid) == host for pid in qemus)
            if text or has_qemu:
                found[host] = {"definition": text and ("barred" if BAR in text else "free"), "qemu": has_qemu,
                               "old_ceph": self.lab.hosts.ceph["a"].address in text}
        return found

    def look(self):
        """A change that is seen came after the last look began, and before this one ends."""
        began, before = time.time(), self.looked
        seen = self.holdings()
        self.read_turns(began, before)
        if seen != self.seen:
            # The hosts are read one after the other, so only a repeated reading shows a state that existed.
            if seen != self.holdings():
                return
            now = time.time()
            self.lab.recorder.add("seen", vm=self.name, before=before, at=now, hosts=seen)
            for host in set(seen) - set(self.seen) if self.seen else ():
                self.witness.write("Receiving", now, vm=self.name, host=host)
            left, self.seen = set(self.seen) - set(seen), seen
            for host in left:
                # Under libvirt, a destination's copy can be lost after the commit, which the source then takes back.
                lost = self.sure is None and self.last_sure != host
                self.witness.write("Crashed" if lost else "Destroyed", before, vm=self.name, host=host)
        self.settle(before, time.time())
        self.looked = began

    def read_turns(self, began, before):
        running, turns = set(self.guest.running), self.guest.turns[self.turns_read:]
        self.turns_read += len(turns)
        for at, event, pid in sorted(turns):
            self.turn(at, event, pid)
        for pid in running - self.turned:
            self.turn(began, "RESUME", pid)
        for pid in self.running - set(self.guest.qemus):
            self.turn(before, "STOP", pid)

    def turn(self, at, event, pid):
        if pid in self.host_of and (pid in self.running) != (event == "RESUME"):
            self.turned.add(pid)
            self.running ^= {pid}
            self.lab.recorder.add("turn", vm=self.name, host=self.host_of[pid], event=event, at=at)
            self.settle(at, at)

    def settle(self, before, now):
        able = [host for host, has in self.seen.items() if has["qemu"] or has["definition"] == "free"]
        hosts = [self.host_of[pid] for pid in self.running] or (able if self.still else [])
        sure = hosts[0] if len(hosts) == 1 else None
        if sure != self.sure:
            if self.sure:
                self.witness.write("Stopped", before, vm=self.name, host=self.sure)
            if sure:
                self.last_sure = sure
                self.witness.write("Running", now, vm=self.name, host=sure)
            self.sure = sure
