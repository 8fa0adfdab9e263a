"""Items that are judged from what the links saw."""
import bisect
import itertools

from .. import hall, model
from ..history import Unknown
from ..item import item, unless

LOWERED_S = 3
GIVE_WAY_S, GIVE_WAY_IN_FAILOVER_S = 3, 10
BURST_S = 0.02
LEADERLESS_S = 2


class Arrivals:
    """The bytes of one direction of one link. Each arrival is known only to within an interval."""

    def __init__(self, h, link, back):
        entries = [(event["atS"] + earliest / 1e6, event["atS"] + latest / 1e6, size)
                   for event in h.events("link", "Arrived") if (event["link"], event["back"]) == (link, back)
                   for earliest, latest, size in zip(event["earliestUs"], event["latestUs"], event["bytes"])]
        self.earliest, self.by_earliest = self.summed(entries, 0)
        self.latest, self.by_latest = self.summed(entries, 1)

    @staticmethod
    def summed(entries, column):
        ordered = sorted(entries, key=lambda entry: entry[column])
        return [entry[column] for entry in ordered], [0, *itertools.accumulate(entry[2] for entry in ordered)]

    def surely(self, began, ended):
        return (self.by_latest[bisect.bisect_right(self.latest, ended)]
                - self.by_earliest[bisect.bisect_left(self.earliest, began)])

    def possibly(self, began, ended):
        return (self.by_earliest[bisect.bisect_right(self.earliest, ended)]
                - self.by_latest[bisect.bisect_left(self.latest, began)])


def directions(h):
    return [(link, Arrivals(h, link, back)) for link in h.hall.links for back in (False, True)]


def full_budget(link):
    return hall.SHARE * hall.LINK_GBPS[link] * hall.GBPS


def forge(h, link, at, size, back=False):
    h.raw["link"].append({"event": "Arrived", "link": link, "back": back, "atS": at,
                          "earliestUs": [0], "latestUs": [1], "bytes": [size]})


def windows(h, budget_of):
    """Judges every second that starts at an arrival, since the fullest is among them."""
    doubt = None
    for link, arrivals in directions(h):
        reported = None
        for began in sorted(arrivals.earliest + arrivals.latest):
            budget = budget_of(link, began)
            if budget is None or (reported and began < reported + 1):
                continue
            budget *= 1 - h.raw["spare"]
            size = arrivals.surely(began, began + 1)
            if size > budget:
                reported = began
            elif arrivals.possibly(began, began + 1) > budget:
                doubt = f"{link} timed its arrivals too coarsely {h.when(began)}"
            yield unless(size <= budget, lambda: f"{link} carried {size:.0f} of {budget:.0f} bytes {h.when(began)}")
    if doubt:
        raise Unknown(doubt)


def overrun_the_way_back(h):
    link = list(h.hall.links)[-1]
    forge(h, link, h.zero - 9, full_budget(link) + 1, True)


@item("budget", lambda h: forge(h, "south", h.zero - 9, full_budget("south") + 1), overrun_the_way_back)
def budget(h):
    return windows(h, lambda link, began: full_budget(link))


def lowered(h, link, began):
    most = max((model.budget(now, link) for now in h.settings_between(began - LOWERED_S, began + 1)), default=None)
    return None if most == full_budget(link) else most


def ignore_lowering(h):
    link, at = next((link, h.zero + tenth / 10) for tenth in range(3000) for link in h.hall.links
                    if lowered(h, link, h.zero + tenth / 10) is not None)
    forge(h, link, at, lowered(h, link, at) + 1)


@item("lowered-budget", ignore_lowering,
      only=["storm", "five", "snapshots", "crashes", "steering", "churn", "distant", "return", "ruled", "machines",
            "disks"])
def lowered_budget(h):
    return windows(h, lambda link, began: lowered(h, link, began))


def raises(h):
    """(link, what the site's share gives, the budget, from, until) for each budget that was set above that share."""
    changes = sorted(h.sent("set_budget"), key=lambda command: command["sent"])
    for command, following in zip(changes, changes[1:]):
        body, share = command["request"]["set_budget"], h.settings_between(command["done"], command["done"])[0]["share"]
        usual = share * hall.LINK_GBPS[body["link"]] * hall.GBPS
        if body.get("bytes_per_s", 0) > usual:
            yield body["link"], usual, body["bytes_per_s"], command["done"], following["sent"]


def ignore_raise(h):
    link, *_ = next(raises(h))
    for event in (event for event in h.events("link", "Arrived") if event["link"] == link):
        event["bytes"] = [size // 2 for size in event["bytes"]]


@item("raised-budget", ignore_raise, only=["return"])
def raised_budget(h):
    """Some second uses over half of what the operator added. `lowered-budget` holds it to the new figure."""
    for link, usual, raised, began, ended in raises(h):
        most = max((arrivals.surely(at, at + 1) for name, arrivals in directions(h) if name == link
                    for at in arrivals.earliest if began <= at <= ended), default=0)
        yield unless(most > (usual + raised) / 2,
                     lambda: f"{link} carried at most {most:.0f} of {raised:.0f} bytes a second {h.when(began)}")


def crowd(h, back=False):
    surge = max(h.events("link", "LinkLoad"), key=lambda event: event["tenantBytesPerS"])
    forge(h, surge["link"], surge["atS"] + GIVE_WAY_IN_FAILOVER_S + 1, 0.9 * full_budget(surge["link"]), back)


@item("room", crowd, lambda h: crowd(h, True))
def room(h):
    for link, back in itertools.product(h.hall.links, (False, True)):
        loads = [event for event in h.events("link", "LinkLoad") if event["link"] == link]
        times = [event["atS"] for event in loads]
        rooms = [min(hall.SHARE * event["capacityBytesPerS"],
                     event["capacityBytesPerS"] - event["tenantBytesPerS"] - event["chatterBytesPerS"])
                 for event in loads]
        arrivals, reported = Arrivals(h, link, back), None
        for began in arrivals.earliest:
            if reported and began < reported + 1:
                continue
            grace_s = GIVE_WAY_IN_FAILOVER_S if h.faults_between(began - GIVE_WAY_IN_FAILOVER_S, began) else GIVE_WAY_S
            most = max(rooms[max(bisect.bisect(times, began - grace_s) - 1, 0):max(bisect.bisect(times, began + 1), 1)])
            size = arrivals.surely(began, began + 1)
            fits = size <= most + BURST_S * full_budget(link)
            reported = reported if fits else began
            yield unless(fits, lambda: f"{link} carried {size / most:.1%} of its room {h.when(began)}")


def near_wrong_clock(h, began):
    return any(fault["action"].startswith("clock") and fault["began"] - 1 <= began <= fault["ended"] + GIVE_WAY_S
               for fault in h.faults)


def overrun_wrong_clock(h):
    at = next(fault["began"] for fault in h.faults if fault["action"].startswith("clock"))
    forge(h, "south", at, full_budget("south") + 1)


@item("wrong-clocks", overrun_wrong_clock, only=["crashes"])
def wrong_clocks(h):
    return windows(h, lambda link, began: (lowered(h, link, began) if lowered(h, link, began) is not None
                                           else full_budget(link)) if near_wrong_clock(h, began) else None)


def leaderless(h):
    return [fault for fault in h.of("fault") if fault["ended"] - fault["began"] > LEADERLESS_S + 0.1
            and len(set(fault["names"]) - set(hall.HALL_OF)) > h.scenario.replicas / 2]


def leak(back):
    return lambda h: forge(h, "north", leaderless(h)[0]["ended"] - 0.01, 1, back)


@item("leases-lapse", leak(False), leak(True),
      only=["storm", "five", "snapshots", "crashes", "staged", "distant", "ruled", "disks"])
def leases_lapse(h):
    """Not one byte, in either direction."""
    for link, back in itertools.product(h.hall.links, (False, True)):
        arrivals = Arrivals(h, link, back)
        for outage in leaderless(h):
            size = arrivals.surely(outage["began"] + LEADERLESS_S, outage["ended"])
            yield unless(size <= 0, lambda: f"{size} bytes crossed {link} with no majority {h.when(outage['began'])}")
