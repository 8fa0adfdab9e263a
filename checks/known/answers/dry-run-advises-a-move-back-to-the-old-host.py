"""A drain's dry run says "try again: waves move --back VM", which sends the guest to its old host in the other hall."""

import os
import re
import shlex
import time

from guests.hosts import Fault, until
from pathlib import Path
from zoo_rig import CONTROL, Rig, main


def restart_agent(rig, allow_emulation):
    rig.hosts["b1"].kill_agent()
    os.environ["WAVES_ALLOW_EMULATION"] = "1"
    if not allow_emulation:
        del os.environ["WAVES_ALLOW_EMULATION"]
    rig.start_agent("b1")


def scenario():
    os.environ["WAVES_ALLOW_EMULATION"] = "1"
    rig = Rig(("a1", "b1", "b2"))
    db = rig.guest("db")
    db.disk(db.shared()).start()
    rig.start_agents()
    settings = Path(rig.write_site()) / "site.yaml"
    settings.write_text(re.sub(r"(?m)^evacuate:.*\n", "", settings.read_text()))
    rig.waves("survey", rig.site, "--for", "2s")
    if rig.waves("move", "db", "--to", "b1")[0] != 0 or not rig.arrives(db):
        raise Fault("db did not move")
    time.sleep(3)
    dry = ("drain", "--host", "b1", "--dry-run")
    restart_agent(rig, False)
    if not until(lambda: (got := rig.waves(*dry))[0] == 3 and "emulation" in got[1], 50):
        raise Fault("the dry run does not refuse db")
    advice = re.search(r"waves ((?:move|drain) [-\w =]+)", rig.waves(*dry, show=True)[1])
    restart_agent(rig, True)
    if not until(lambda: rig.waves(*dry)[0] == 0, 50):
        raise Fault("the dry run still refuses db")
    if advice and not CONTROL:
        rig.waves(*shlex.split(advice[1]), show=True)
    if until(lambda: rig.where(db) == ["a1"], 30):
        return f"a drain of b1 within hall-b was tried, and its advice `waves {advice[1]}` sent db to a1 in hall-a"
    return None


main(scenario)
