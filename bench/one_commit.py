"""A lower bound on what a declared group sends, given that all its members must be ready at once.

The bound is a Lagrangian dual. Put a price on each byte that crosses in each slot of time before the commit. Let each
member find its cheapest way across as if it had the links to itself. The sum of those costs, less the price of all
that the links could carry, is no more than any schedule sends. That holds whatever the prices, so the search for
good ones cannot make the bound wrong, only weak.
"""
from __future__ import annotations

import math
from bisect import bisect_right
from dataclasses import dataclass, replace
from itertools import accumulate

SLOTS = 60
# Prices are linear between these shares of the group's least time before the commit, and nothing past the last.
KNOTS = (0, 0.03, 0.1, 0.25, 0.5, 0.8, 1.1, 1.5)
# A move that needs more of its rate than this just to keep up may be throttled.
MOST_LOAD = 0.95


@dataclass(frozen=True)
class Member:
    """In MB and MB/s. `port` is its source host's name and rate."""
    memory: float
    top: float
    writes: float
    hot: float
    resent_alone: float
    most_throttle: float
    port: tuple[str, float]


def bearable(members: list[Member], rate: float) -> float:
    """The common rate to which the busiest must be slowed for all to fit in `rate`."""
    def fits(cap: float) -> bool:
        return sum(max(min(each.writes, cap), each.writes * (1 - each.most_throttle))
                   for each in members) <= MOST_LOAD * rate

    low, high = 0.0, max(each.writes for each in members)
    if fits(high):
        return math.inf
    while high - low > 0.01:
        middle = (low + high) / 2
        low, high = (middle, high) if fits(middle) else (low, middle)
    return low


def spared(members: list[Member], rate: float) -> list[Member]:
    """Lets each member that would have to be throttled write nothing once its round one is over."""
    common, result = bearable(members, rate), []
    for each in members:
        own = bearable([other for other in members if other.port == each.port], each.port[1])
        if each.hot and each.most_throttle and each.writes >= min(common, own, MOST_LOAD * each.top):
            dirtied = -each.hot * math.expm1(-each.writes * each.memory / each.top / each.hot)
            each = replace(each, memory=each.memory + dirtied, writes=0, resent_alone=0)
        result.append(each)
    return result


def cheapest(member: Member, edges: list[float], prices: list[float], paid: list[float], pause_s: float) -> float:
    """Its bytes and their price. Round one runs at its top rate, and pages go again at any rate and at any time."""
    def until(seconds: float) -> float:
        slot = min(bisect_right(edges, max(0.0, seconds)), SLOTS) - 1
        return paid[slot] + prices[slot] * (min(seconds, edges[-1]) - edges[slot])

    first_s, best = member.memory / member.top, math.inf
    refills = member.writes / member.hot if member.hot else 0
    # What one page of the hot set will yet cost, by its state at the slot's later edge.
    clean, dirty = 0.0, math.inf
    for slot, price in enumerate(prices):
        start_s = edges[slot + 1]
        if start_s >= first_s - pause_s:
            # A start within the slot pays for writes from one edge, and for round one from the cheaper other.
            first = member.top * (until(start_s) - until(start_s - first_s))
            best = min(best, first + max(member.resent_alone, member.hot * clean))
        dirty = min(dirty, 1 + price + clean)
        clean = dirty - (dirty - clean) * math.exp(-refills * (start_s - edges[slot]))
    # A start before all the slots may pay no price, but its writes cost no less.
    return member.memory + min(best, max(member.resent_alone, member.hot * clean))


def least_sent(members: list[Member], room: float, rack_rate: float, pause_s: float) -> float:
    """MB, on links that never carry more than `room`, where no guest is stopped for longer than `pause_s`."""
    members = spared(members, min(room, rack_rate))
    memory = sum(member.memory for member in members)
    best = memory + sum(member.resent_alone for member in members)
    if sum(member.top for member in members) <= room:
        return best
    shares = [KNOTS[-1] * (slot / SLOTS) ** 1.5 for slot in range(SLOTS + 1)]
    edges = [share * best / room for share in shares]

    def bound(drops: list[float]) -> float:
        """Each drop is the fall in price from one knot to the next, so prices never rise away from the commit."""
        prices = [sum(drop * min(1, max(0, (far - share) / (far - near)))
                      for drop, near, far in zip(drops, KNOTS, KNOTS[1:])) for share in shares[:-1]]
        paid = [0.0, *accumulate(price * (far - near) for price, near, far in zip(prices, edges, edges[1:]))]
        costs = sum(cheapest(member, edges, prices, paid, pause_s) for member in members)
        return costs - room * (paid[-1] + prices[0] * pause_s)

    drops = [sum(member.writes for member in members) / room / len(KNOTS)] * (len(KNOTS) - 1)
    drops[-1] /= 10
    reached = bound(drops)
    for step in 3, 2, 2, 1.5, 1.5, 1.2, 1.2, 1.1:
        for knot in range(len(drops)):
            for factor in step, 1 / step:
                tried = [drop * (factor if place == knot else 1) for place, drop in enumerate(drops)]
                if (value := bound(tried)) > reached:
                    reached, drops = value, tried
                    break
    return max(best, reached)
