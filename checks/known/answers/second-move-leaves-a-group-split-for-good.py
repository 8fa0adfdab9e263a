"""A second `move --to` drops a stopped member's request, and its group stays split for good."""
from lab import CONTROL, main, until, vm
from steps import start, waves


SPLIT_S = 20


def play(lab):
    start(
        lab,
        [vm(name, "a-1", 0.25, affinity_group="shop") for name in ("web", "db")],
        evacuate=None,
        max_split_s=SPLIT_S,
    )
    lab.say("the owner of db shuts it down")
    lab.hall("shutdown", "db")
    until(lambda: lab.vm("db")["state"] == "GONE", 30, "db is seen to be off", 0.3)
    waves(lab, "move", "web", "--to", "b-1")
    # The group waits 2 minutes for db, and then leaves without it.
    until(lambda: lab.where()["web"] == "b-1" and lab.vm("web")["state"] == "MOVED", 160, "web has moved", 0.5)
    if not CONTROL and waves(lab, "move", "web", "--to", "b-2", ok=(0, 2)).returncode == 0:
        until(lambda: lab.where()["web"] == "b-2", 30, "web has moved within hall-b", 0.3)
    lab.say("the owner of db starts it again")
    lab.hall("create", "db", "a-1", "--memory-gib", "0.25", "--vcpus", "1")
    whole = until(lambda: len({host[0] for host in lab.where().values()}) == 1, 2 * SPLIT_S, every_s=0.5)
    waves(lab, "status")
    waves(lab, "why", "db")
    return not whole, f"the group's limit is {SPLIT_S} s, no node has failed, and its members run on {lab.where()}"


main(play)
