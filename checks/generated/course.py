"""Takes one generated hall through seeds, owners' acts, two waves of moves and a return, and judges after each."""
from __future__ import annotations

import time
from functools import partial
from typing import Any, Callable

from guests.hosts import Fault, Hall, Host, run
from guests.zoo import Zoo, each, note

from .cluster import Arrivals, Cluster
from .combinations import ACTIVE, DESTINATIONS, SOURCES, Combination, Itinerary
from .family import Family, Workshop
from .member import Member

OPEN = ("MOVING", "STOPPED", "IN_DOUBT")
# A guest is not awaited once `waves` lists it for a cold move, and has made this many attempts in one step.
FUTILE_ATTEMPTS = 3


class Course:
    """No verdict rests on a duration, but for one: a wait is given up once nothing has changed for `patience_s`."""

    def __init__(self, seed: int, combinations: list[Combination], waves: str, patience_s: float) -> None:
        self.zoo, self.patience_s = Zoo(Hall(SOURCES + DESTINATIONS, waves=waves)), patience_s
        self.zoo.start()
        self.workshop = Workshop(self.zoo)
        self.families = [Family(self.workshop, seed, combination) for combination in combinations]
        self.cluster, self.itinerary = Cluster(self.zoo), Itinerary.draw(seed)
        self.at_arrival: dict[str, Callable[[Host], None]] = {}
        self.cancelled: set[Member] = set()
        self.interruptions = self.moves = 0
        self.refusals: dict[Member, str] = {}
        self.racks = ""
        self.tried: dict[str, dict[str, Any]] = {}  # The VMs' records from before the present step.

    def close(self) -> None:
        self.workshop.shells.close()
        self.zoo.hall.close()

    def sound(self) -> list[Family]:
        return [family for family in self.families if not family.failure]

    def members(self, *courses: str) -> list[Member]:
        return [member for family in self.sound() for member in family.members
                if not courses or member.traits.course in courses]

    def build(self) -> None:
        def one(family: Family) -> None:
            try:
                family.build()
            except Fault as fault:
                raise Fault(f"family {family.combination.number}: {fault}\n{family.combination}") from None
        each(one, self.families)
        note(f"{len(self.members())} guests in {len(self.families)} families are set up")

    def rehearse(self) -> None:
        """The owners' acts and the checks, with no agent. A failure here is the check's own, or libvirt's."""
        for step, acts in ("in the acts", "acts"), ("in the later acts", "later_acts"):
            self.act(step, self.sound(), acts)
            each(lambda family: family.test(step, Member.record), self.sound())
            each(lambda family: family.compare(step), self.sound())
        each(lambda family: family.use("in use"), self.sound())

    def play(self) -> None:
        for name in DESTINATIONS:
            Arrivals(self.zoo.hosts[name], self.at_arrival)
        self.cluster.start(self.members())
        self.seed()
        self.evacuate()
        self.move_the_rest()
        if self.itinerary.hops:
            self.hop()
        self.come_back()
        self.racks = self.cluster.waves("racks")[1]
        for host in self.zoo.hosts.values():
            host.kill_agent()  # The last step boots guests, which an agent would take as its business.
        each(lambda family: family.use("in use at the end"), self.sound())
        self.gather_evidence()

    # The steps

    def act(self, step: str, families: list[Family], which: str) -> None:
        def acts(member: Member) -> None:
            for name in getattr(member.traits, which):
                member.act(name)
        each(lambda family: family.test(step, acts), families)

    def survey(self, *words: str) -> int:
        status, named = self.cluster.cannot_move(*words)
        for member in self.members():
            member.named = named.get(member.name, "")
        return status

    def await_seeds(self) -> None:
        self.wait(lambda: {seed["vm"] for seed in self.cluster.api("disks")["seeds"]
                           if seed["state"] not in ("SEEDED", "BLOCKED")})

    def seed(self) -> None:
        site = self.zoo.hall.site
        self.survey("survey", site, "--for", "1s")
        self.cluster.must("prepare", site)
        self.await_seeds()
        note("the disks are seeded")
        step = "during its seed"
        self.act(step, [family for family in self.sound() if not family.combination.held], "acts")
        if self.itinerary.held_by == "pause":
            self.cluster.command(set_paused=True)
            self.wait(lambda: {seed["vm"] for seed in self.cluster.api("disks")["seeds"] if seed["bytes_per_s"]})
        else:
            for name in SOURCES:
                self.zoo.hosts[name].kill_agent()
        self.act(step, [family for family in self.sound() if family.combination.held], "acts")
        each(lambda family: family.test(step, Member.record), self.sound())
        if self.itinerary.held_by == "pause":
            self.cluster.command(set_paused=False)
        else:
            self.cluster.start_agents(*SOURCES)
        self.await_states()
        self.survey("survey", site, "--for", "1s")
        self.tried = self.cluster.vms()
        self.gather_evidence()
        note("the owners have acted")

    def await_states(self) -> None:
        """Waits until the leader knows the state in which each owner has left its guest."""
        powers = {"running": "ON", "paused": "ON", "off": "SHUT_OFF", "saved": "SAVED"}

        def unknown() -> set[str]:
            rows = self.cluster.vms()
            return {it.name for it in self.members() if rows[it.name]["power"] != powers[it.expected]}
        self.wait(unknown)

    def interrupt(self, member: Member, destination: Host) -> None:
        """A guest with no QEMU has nothing to kill, so its attempt is aborted by a cancel that is taken back."""
        self.interruptions += 1
        if member.traits.course == "aborted" and member.expected in ACTIVE:
            run(destination.client() + ["destroy", member.uuid])
            return
        self.cluster.command(cancel={"vms": [member.name]})
        if member.traits.course == "aborted":
            self.cluster.command(move={"vms": [member.name]})
        else:
            self.cancelled.add(member)

    def evacuate(self) -> None:
        for member in self.members("cancelled", "aborted"):
            self.at_arrival[member.uuid] = partial(self.interrupt, member)
        if held_back := [it.name for it in self.members("late", "stays") if it.home.name in SOURCES]:
            self.cluster.must("exclude", *held_back)
        self.cluster.must("evacuate", self.zoo.hall.site, "--anyway")
        self.cluster.must("prepare", "--end")  # A cancel deletes a seed only outside a preparation.
        self.finish("after the first moves", self.members("moves", "cancelled", "aborted"), DESTINATIONS)
        self.at_arrival.clear()

    def move_the_rest(self) -> None:
        late, again = self.members("late"), [it for it in self.members() if it in self.cancelled]
        self.cancelled.clear()
        if late:
            self.cluster.must("exclude", "--undo", *(member.name for member in late))
        if late + again:
            self.cluster.command(move={"vms": [member.name for member in late + again]})
            self.finish("after the late moves", late + again, DESTINATIONS)
        each(lambda family: family.test("after the evacuation", family.left_on_the_emptied_store), self.sound())
        self.gather_evidence()

    def hop(self) -> None:
        """The guests of one destination go to the other. No command names beforehand those that cannot."""
        old, new = DESTINATIONS
        if due := [it for it in self.members() if it.host.name == old and it.home.name in SOURCES]:
            self.cluster.must("move", *(member.name for member in due), "--to", new)
            for member in due:
                member.named = "its overlay is on a store, over a local image" if member.is_tied_to_its_host() else ""
            self.finish("after the moves within the hall", due, (new,))

    def come_back(self) -> None:
        step = "at its destination"
        self.act(step, self.sound(), "later_acts")
        each(lambda family: family.test(step, lambda it: it.record() if it.traits.later_acts else None), self.sound())
        self.await_states()
        away = [member for member in self.members() if member.host is not member.home]
        if away and self.survey("return"):
            self.cluster.must("return", "--anyway")
        self.finish("after the return", away, SOURCES)

    # Waiting and judging

    def wait(self, pending: Callable[[], set[Any]]) -> set[Any]:
        """Returns what is still pending once nothing is, or once the fewest so far have stood for the patience."""
        fewest, since = float("inf"), time.monotonic()
        while left := pending():
            if len(left) < fewest:
                fewest, since = len(left), time.monotonic()
            if time.monotonic() - since > self.patience_s:
                note("gave up waiting for " + ", ".join(sorted(str(getattr(it, "name", it)) for it in left)))
                break
            time.sleep(0.5)
        return left

    def places(self) -> dict[Member, list[str]]:
        listed = {name: self.workshop.shells.ask(host, "list", "--all", "--uuid")
                  for name, host in self.zoo.hosts.items()}
        return {member: [name for name in listed if member.uuid in listed[name]] for member in self.members()}

    def finish(self, step: str, due: list[Member], hosts: tuple[str, ...]) -> None:
        """Waits for the moves, deletes all that `waves` offers to delete, and compares every guest of the hall."""
        tried, futile = self.tried, dict[Member, str]()

        def unfinished() -> set[Member]:
            rows, places = self.cluster.vms(), self.places()
            for member in due:
                row = rows[member.name]
                if row["cold_move"] and row["attempts"] - tried[member.name]["attempts"] >= FUTILE_ATTEMPTS:
                    futile.setdefault(member, row["cold_move"]["reason"])

            def is_done(member: Member) -> bool:
                state = rows[member.name]["state"]
                return member in futile or len(places[member]) == 1 and state not in OPEN and (
                    places[member][0] in hosts or member in self.cancelled
                    or bool(member.named) and state != "WAITING")
            return {member for member in due if not is_done(member)}

        def locate(member: Member) -> list[str]:
            if len(places[member]) != 1:
                return ["it is on " + (" and ".join(places[member]) or "no host")]
            was, member.host = member.host, self.zoo.hosts[places[member][0]]
            self.moves += member.host is not was
            if member not in due and member.host is not was:
                return ["it moved, though nobody had asked for that"]
            if member in due and member.host is was and member.named:
                self.refusals[member] = member.named
            return []

        def stalled(member: Member) -> list[str]:
            if member in left and member.host.name not in hosts and not member.named:
                return ["it neither moved nor was named beforehand: " + futile.get(member, rows[member.name]["reason"])]
            return []

        left = self.wait(unfinished) | futile.keys()
        rows = self.cluster.vms()
        if staying := [member.name for member in due if member in left or rows[member.name]["state"] == "BLOCKED"]:
            self.cluster.command(cancel={"vms": staying})  # Or one might move while it is compared.
            self.wait(lambda: {name for name, row in self.cluster.vms().items() if row["state"] in OPEN})
            self.wait(lambda: {member for member, hosts in self.places().items() if len(hosts) > 1})
        if self.itinerary.deletes_at_once or hosts == SOURCES:
            self.delete_all()
        self.tried = self.cluster.vms()
        places = self.places()
        for family in self.sound():
            family.test(step, locate)
        each(lambda family: family.compare(step), self.sound())
        for family in self.sound():
            family.test(step, stalled)
        self.gather_evidence()
        note(f"compared {step}")

    def delete_all(self) -> None:
        def deletable() -> set[str]:
            images = [image for image in self.cluster.api("disks")["set_aside"] if not image["kept"]]
            if not all(image["deleting"] for image in images):
                self.cluster.waves("disks", "--delete-all")
            return {f"{image['host']}:{image['path']}" for image in images}
        self.wait(lambda: {seed["vm"] for seed in self.cluster.api("disks")["seeds"] if seed["state"] == "CLEARING"})
        self.wait(deletable)

    def gather_evidence(self) -> None:
        """Also takes the families that have failed out of the moves, so that they delay no other."""
        for family in self.families:
            if family.failure and not family.evidence:
                note(f"family {family.combination.number} has failed {family.failure}")
                family.evidence = self.cluster.evidence(family.members)
                self.cluster.command(exclude={"vms": [member.name for member in family.members], "excluded": True})
