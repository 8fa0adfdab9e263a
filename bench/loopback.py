"""Reads the loopback's byte counter, which stands for a link in a network namespace that carries nothing else."""
from __future__ import annotations

import contextlib
import threading
import time
from bisect import bisect_left
from collections.abc import Iterator
from typing import NamedTuple

from two_hosts import loopback_bytes, spawn


class Reading(NamedTuple):
    """The loopback's counter, which was read between two times."""
    before: float
    bytes: int
    after: float


def seconds(readings: list[Reading]) -> list[tuple[float, float]]:
    """The start and the Gbps of every window of a second or just over, timed so as never to read high."""
    starts = [row.before for row in readings]
    ends = (bisect_left(starts, row.after + 1) for row in readings)
    return [(row.before, (readings[end].bytes - row.bytes) * 8e-9 / (readings[end].after - row.before))
            for row, end in zip(readings, ends) if end < len(starts)]


class Loopback:
    """`crossings` is how often each byte crosses the loopback: twice if it is relayed."""

    def __init__(self, crossings: int) -> None:
        self.crossings = crossings
        self.readings: list[Reading] = []

    def bytes(self) -> int:
        return loopback_bytes() // self.crossings

    @contextlib.contextmanager
    def read(self) -> Iterator[None]:
        """Takes a reading every 5 ms meanwhile."""
        ended = threading.Event()

        def take() -> None:
            while not ended.wait(0.005):
                self.readings.append(Reading(time.time(), self.bytes(), time.time()))

        spawn(take)
        try:
            yield
        finally:
            ended.set()
