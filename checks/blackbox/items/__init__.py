"""Every item, by the witness that it rests on or the scenario that it needs."""
from ..item import ITEMS
from . import guests, links, racks, answers, reports, churn, defects, events, replicas, reverts, splits, steering
from . import compression, disks, drains, flows, program, rules, troubles

__all__ = ["ITEMS", "guests", "links", "racks", "answers", "reports", "churn", "defects", "events",
           "replicas", "reverts", "splits", "steering", "compression", "disks", "drains", "flows", "program", "rules",
           "troubles"]
