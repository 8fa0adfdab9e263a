"""Items on five replicas: their disks, their snapshots and their membership."""
import re

from ..history import Unknown
from ..item import item, unless

FIVE = ["five", "snapshots"]


@item("full-disk", lambda h: h.of("full-disk")[0].update(status=None), only=FIVE)
def full_disk(h):
    for line in h.of("full-disk"):
        yield unless(line["status"] == 1,
                     lambda: f"{line['name']} ended with {line['status']} on a full disk {h.when(line['at'])}")


def snapshots(files):
    return [name for name in files if re.fullmatch(r"snapshot\.\d+_\d+", name)]


def has_log_start(files):
    return any(re.fullmatch(r"log_(inprogress_0|0-\d+)", name) for name in files)


def repairs(h):
    """(replica, listing) for each wiped replica that was ready again, where no other still had the log's start."""
    listings = h.of("disks")
    return [(name, after) for before, after in zip(listings, listings[1:]) for name, harm in after["after"].items()
            if harm == "wipe" and not any(map(has_log_start, before["files"].values()))]


@item("snapshots", lambda h: repairs(h)[0][1]["files"].update({repairs(h)[0][0]: []}), only=["snapshots"])
def repaired_from_snapshot(h):
    for name, listing in repairs(h):
        yield unless(snapshots(listing["files"][name]),
                     lambda: f"{name} was ready with {listing['files'][name]} {h.when(listing['at'])}")


def revoked_calls(h):
    return [call for call in h.of("http") if call.get("door") == "revoked"]


@item("revoked", lambda h: revoked_calls(h)[0].update(status=200), only=["snapshots"])
def revoked(h):
    for call in revoked_calls(h):
        yield unless(call["status"] == 401, lambda: f"{call['replica']} gave a revoked user {call['status']}")


def replacement(h):
    if not h.of("replaced"):
        raise Unknown("no replica was replaced")
    return h.of("replaced")[0]


def views_after(h):
    return [call for call in h.reads("/v1/replica")
            if call["sent"] > replacement(h)["at"] and call["body"]["state"] == "LEADER"]


@item("replaced", lambda h: views_after(h)[-1].update(replica=replacement(h)["dead"]),
      lambda h: views_after(h)[-1]["body"]["members"].pop(), only=FIVE)
def replaced(h):
    for call in views_after(h):
        yield unless(call["replica"] in replacement(h)["members"]
                     and set(call["body"]["members"]) == set(replacement(h)["members"]),
                     lambda: f"{call['replica']} led {call['body']['members']} {h.when(call['sent'])}")


def accounts(h):
    return [call["body"] for call in h.reads("/v1/night")]


@item("replicas-agree", lambda h: accounts(h)[-1]["vms"][0].update(attempts=99),
      lambda h: accounts(h)[-1]["actions"].pop(), only=FIVE)
def replicas_agree(h):
    """Replicas that were rebuilt from different snapshots and logs tell the same night."""
    vms, actions = (h.staged("restarted", path)["body"] for path in ("/v1/vms", "/v1/actions"))
    for account in accounts(h):
        for part, expected in (("vms", vms), ("actions", actions)):
            yield unless(account[part] == expected, lambda: f"{account['status']['leader']} told other {part}")
    if len({account["status"]["leader"] for account in accounts(h)}) < 3:
        raise Unknown("fewer than three replicas led")
