"""An item is one promise: a check of the history, and ways to doctor the record so that the check must fail."""
import pickle
from collections import Counter
from typing import Callable, NamedTuple

from .history import History, Unknown

ITEMS = []
MOST_FINDINGS = 4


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
            spoiled = pickle.loads(history.pickled)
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


def report(record, items, out):
    """Prints each item's verdict, and returns the exit status."""
    print(f"{'item':16}{'verdict':9}{'cases':>7}  on a doctored record")
    verdicts = Counter()
    for each in items:
        verdict, cases, findings = each.judge(record)
        noticed = each.notices_doctoring(record, findings)
        verdicts["fail" if noticed is False and verdict == "pass" else verdict] += 1
        doctored = {True: "fails", False: "DOES NOT FAIL", None: "not tried"}[noticed]
        print(f"{each.name:16}{verdict:9}{cases:7}  {doctored}")
        for finding in findings[:MOST_FINDINGS]:
            print(f"    {finding}")
        if len(findings) > MOST_FINDINGS:
            print(f"    and {len(findings) - MOST_FINDINGS} more")
    ticks = record.of("machine")
    print(f"faults: {dict(Counter(fault['action'] for fault in record.faults))}")
    print(f"machine: load up to {max(tick['load'] for tick in ticks):.0f}; "
          f"a sleeper woke up to {max(tick['late_s'] for tick in ticks) * 1000:.0f} ms late")
    print(f"{verdicts['pass']} pass, {verdicts['fail']} fail, {verdicts['unknown']} unknown; the record is in {out}")
    return 1 if verdicts["fail"] else 3 if verdicts["unknown"] else 0
