"""An item is one promise: a check of the history, and ways to doctor the record so that the check must fail."""
import pickle
from typing import Callable, NamedTuple

from .history import History, Unknown

ITEMS = []


class Item(NamedTuple):
    """`scenarios` names those that are meant to have cases of it, or is empty for all."""
    name: str
    check: Callable
    doctors: tuple
    scenarios: tuple

    def judge(self, history):
        """A check yields one value for each case that it examined: None, or what was wrong."""
        cases = []
        try:
            for case in self.check(history):
                cases.append(case)
        except Unknown as reason:
            if not any(cases):
                return "unknown", len(cases), [str(reason)]
        wrong = [case for case in cases if case]
        if not cases:
            return "unknown", 0, ["the run had no such case"]
        return "fail" if wrong else "pass", len(cases), wrong

    def notices_doctoring(self, history, findings):
        """Whether each spoiled copy gives a finding that the true record does not. None if none could be made."""
        noticed = []
        for doctor in self.doctors:
            spoiled = pickle.loads(pickle.dumps(history.raw))
            try:
                doctor(History(spoiled, history.scenario))
            except (IndexError, StopIteration, Unknown):
                continue
            verdict, _, wrong = self.judge(History(spoiled, history.scenario))
            noticed.append(verdict == "fail" and bool(set(wrong) - set(findings)))
        return all(noticed) if noticed else None


def item(name, *doctors, only=()):
    def register(check):
        ITEMS.append(Item(name, check, doctors, only))
        return check
    return register


def unless(holds, finding):
    """`finding` is called only for a breach."""
    return None if holds else finding()
