"""`waves hosts` calls a closed host `up`, with all its room free."""
import json

from lab import CONTROL, main, until, vm
from steps import start, waves


def play(lab):
    site = start(lab, [vm("web", "a-1", 0.25), vm("db", "a-2", 0.25)])
    waves(lab, "evacuate", site, "--host", "a-1", "--anyway")
    until(lambda: lab.racks()["ra1"] == "EMPTY", 60, "a-1's rack is safe", 0.3)
    waves(lab, "drain", "--end", "evacuation")
    if CONTROL:
        waves(lab, "cordon", "--undo", "a-1")
    waves(lab, "hosts")
    up = [each["host"] for each in json.loads(lab.cli("hosts", "--state", "up", "--json").stdout)]
    refused = waves(lab, "move", "db", "--to", "a-1", ok=(0, 2)).returncode != 0
    return (
        refused and "a-1" in up,
        f"`hosts --state up` lists {up}, and a move to a-1 is {'refused' if refused else 'accepted'}",
    )


main(play)
